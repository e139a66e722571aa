"""A VM's 256 devices share its process, and its whole pause takes about 10 ms. With a budget of 20 ms it is refused untried, since
23 ms are set aside to stop and run its devices, which is the figure for 256 processes. With --control the budget is 100 ms."""

import sys

from rig.cluster import finish
from rig.migration_probe import Lab, outcome


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create("db", "host-0", "memory_mib = 4\npacked = true\n[[vms.devices]]\ncount = 256\ninitial_mib = 0.01")
        budget = "100ms" if "--control" in sys.argv else "20ms"
        migration = c.await_end(c.begin(vm, "--pause-budget", budget, "--deadline", "20s"), 30)
        print(outcome(migration), migration.get("tally"))
        return "devices stop and run again" in migration.get("failure", {}).get("detail", "")


finish(main)
