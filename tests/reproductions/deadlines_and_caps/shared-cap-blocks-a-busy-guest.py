"""A drain of two hosts has a cap of 200 Mbit/s, and the link to the destination carries 300. host-0 has one guest that writes 12 MiB/s
(100 Mbit/s), and host-1 has idle VMs. With the whole cap the guest moves in seconds. Here its host gets a small part, since it has the fewest
bytes left, so the guest is throttled in vain, fails as `stalled`, and is blocked for good. With --control, host-1 has no VMs."""

import sys

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

TIMED = True


def main():
    with Lab("--hosts", 3) as c:
        slow_down_path_to(c, "host-2", "300mbit")
        vm = c.create("busy", "host-0", "memory_mib = 24\ndirty_mib_s = 12\nhot_fraction = 0.7")
        if "--control" not in sys.argv:
            c.run("vm", "create", "idle", "--count", 12, "--on", "host-1", "--memory", "64MiB")
        done = c.run("drain", "host-0", "host-1", "--cap", "200Mbit/s", "--deadline", "40s", check=False, timeout=140)
        print(*(line for line in done.stdout.splitlines() if not line.startswith("[")), sep="\n")
        print(*map(outcome, c.json("migration", "list", "--vm", vm)), sep="\n")
        return done.returncode != 0


in_own_network(main)
