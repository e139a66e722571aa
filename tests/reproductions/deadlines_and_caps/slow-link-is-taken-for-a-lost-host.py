"""In precopy, the round trip rises to 1.1 s, as behind a deep queue that other traffic keeps full. Nothing is lost, the link is well
within its 3 s of silence, and the operator has allowed a pause of 20 s. But the source leaves the working link after three late
pings, and a new one needs three round trips within 2 s, so none ever comes up. The migration fails with `peer_lost`, although slow
acknowledgments must not be mistaken for failure. With `--control`, the destination is a legacy host, so the source stays on the link,
and the VM moves. Needs root, for a network namespace of its own, iptables and baton-delay."""

import sys
import time

from rig.data_path import delay_paths_to, ending_of, in_own_network
from rig.site_events import Site


def main():
    with Site("--hosts", 2, "--legacy-hosts", int(sys.argv[1:] == ["--control"])) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "512KiB")
        c.run("host", "set", "host-0", "--cap", "1Mbit/s")  # About 4 s.
        time.sleep(2)
        c.run("migrate", "db", "--deadline", "80s", "--pause-budget", "20s", "--no-wait")
        time.sleep(2.5)
        assert c.ask("migration", "show", "db")["state"] == "RUNNING"
        delay_paths_to(c, ["host-1"], 1100)
        return ending_of(c, "db", 100)["state"] != "COMPLETED"


in_own_network(main)
