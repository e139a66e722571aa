"""A migration that stalls under a cap blames the link, and neither its failure nor `explain` names the cap.

Trigger: a guest writes 12 MiB/s, its link carries 33 MiB/s, and its host has a cap of 20 Mbit/s.

With --control there is no cap, and it moves.
"""

import re
import sys

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome


def main():
    with Lab("--hosts", 2) as c:
        slow_down_path_to(c, "host-1", "300mbit")
        vm = c.create("busy", "host-0", "memory_mib = 24\ndirty_mib_s = 12\nhot_fraction = 0.7")
        if "--control" not in sys.argv:
            c.run("host", "set", "host-0", "--cap", "20Mbit/s")
        c.begin(vm, "--deadline", "54s")
        migration = c.await_end(vm, 90)
        print(outcome(migration))
        explained = c.say("migration", "explain", vm).stdout
        return migration["state"] == "FAILED" and not re.search(r"\bcap\b", outcome(migration) + explained)


in_own_network(main)
