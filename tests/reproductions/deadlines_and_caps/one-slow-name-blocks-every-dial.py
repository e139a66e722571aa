"""Hosts advertise names, and lookups of one host's name time out. An agent looks names up one at a time, and does not cancel the lookup
of a dial that it has given up. So the next dial, to a healthy host whose name is in /etc/hosts, waits behind it and times out too.
That host is then shunned as lost, the bad one is tried again, and the line of lookups only grows. The migration fails at its
deadline, and blames either host, though one was healthy throughout. With `--control`, the lookup fails at once instead, and the VM moves.
Needs root, for network and mount namespaces of its own."""

import socket
import sys
import time

from rig.data_path import cover_file, ending_of, in_own_network, peer_port
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3) as c:
        cover_file(c, "/etc/hosts", "127.0.0.1 localhost host-2.larkspur.test\n")
        cover_file(c, "/etc/resolv.conf", "nameserver 127.0.0.53\n")
        silent_server = socket.socket(type=socket.SOCK_DGRAM)
        if sys.argv[1:] != ["--control"]:
            silent_server.bind(("127.0.0.53", 53))
        for host in ("host-1", "host-2"):
            c.set_flag(host, "--advertise", f"{host}.larkspur.test:{peer_port(c, host)}")
            c.restart(host)
        time.sleep(3)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "create", "other", "--on", "host-2", *SMALL)  # So that host-1 is the first choice.
        c.run("migrate", "db", "--deadline", "60s", "--no-wait")
        migration = ending_of(c, "db", 85)
        assert int(migration["attempts"]) > 1, "host-1 was never tried"
        return migration["state"] != "COMPLETED"


in_own_network(main)
