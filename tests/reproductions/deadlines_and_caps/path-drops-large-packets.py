"""The path to one host passes small packets and silently drops full-sized ones, as when an MTU is wrong. Handshakes and pings
get through, and no state does. docs/design.md has the source give up a destination whose links deliver no chunks, and a third
host is idle. But the first link is never left, so the migration stands still until its deadline, and the advice is to allow
a longer one. With `--control`, the path drops everything, and the VM moves to the third host.
Needs root, for a network namespace of its own, and iptables."""

import sys

from rig.cluster import wait
from rig.data_path import ending_of, in_own_network, peer_port, sh
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "16MiB")
        c.run("vm", "create", "other", "--on", "host-2", *SMALL)  # So that host-1 is the first choice.
        c.run("vm", "write", "db", 1, 111)
        large = () if sys.argv[1:] == ["--control"] else ("-m", "length", "--length", "1401:65535")
        sh("iptables", "-A", "INPUT", "-p", "tcp", "--dport", peer_port(c, "host-1"), *large, "-j", "DROP")
        c.run("migrate", "db", "--deadline", "60s", "--no-wait")
        migration = ending_of(c, "db", 85)
        assert int(sh("iptables", "-nvxL", "INPUT").splitlines()[2].split()[0]) > 0, "host-1 was never tried"
        assert wait(lambda: c.serves("db", 1, 111), 10)
        return migration["state"] != "COMPLETED"


in_own_network(main)
