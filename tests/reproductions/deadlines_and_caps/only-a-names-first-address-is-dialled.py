"""As in the packaged configuration, a host listens on IPv4 and advertises its name. That name also has an IPv6 address. Other hosts
dial only a name's first address, so they are refused every time, and no VM can ever reach the host, which is reported as lost
although it is up. With `--control`, the name has only the IPv4 address. Needs root, for network and mount namespaces of its own."""

import socket
import sys
import time

from rig.data_path import cover_file, ending_of, in_own_network, peer_port
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        addresses = ["127.0.0.1"] if sys.argv[1:] == ["--control"] else ["127.0.0.1", "::1"]
        cover_file(c, "/etc/hosts", "".join(f"{address} host-1.larkspur.test\n" for address in addresses))
        assert socket.getaddrinfo("host-1.larkspur.test", 1)[0][4][0] == addresses[-1]
        c.set_flag("host-1", "--advertise", f"host-1.larkspur.test:{peer_port(c, 'host-1')}")
        c.restart("host-1")
        time.sleep(3)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("migrate", "db", "--deadline", "20s", "--no-wait")
        return ending_of(c, "db", 45)["state"] != "COMPLETED"


in_own_network(main)
