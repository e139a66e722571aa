"""A VM has 256 devices, each a process, and a pause budget of 5 ms. Merely to stop them and let them run again takes longer, so each
pause that is tried and undone overruns. With --control the budget is a second, and the VM must move."""

import sys

from rig.cluster import finish
from rig.migration_probe import Lab, outcome

CONTROL = "--control" in sys.argv


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create("db", "host-0", "memory_mib = 4\n[[vms.devices]]\ncount = 256\ninitial_mib = 0.01")
        migration = c.await_end(c.begin(vm, "--pause-budget", "1s" if CONTROL else "5ms", "--deadline", "40s"), 60)
        print(outcome(migration), migration.get("tally"))
        assert migration["state"] == ("COMPLETED" if CONTROL else "FAILED")
        return not CONTROL and migration.get("tally", {}).get("pauses_undone", 0) > 0


finish(main)
