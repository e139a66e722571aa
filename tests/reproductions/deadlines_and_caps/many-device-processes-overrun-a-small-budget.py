"""A VM has 256 devices, each a process, and a pause budget of 30 ms, which is just enough not to be refused. Nearly every pause is
undone, and on a busy machine one now and then lasts several budgets. The bug shows if any pause is over the budget."""

from rig.cluster import finish
from rig.data_path import keep_history
from rig.migration_probe import Lab, outcome


def main():
    with Lab("--hosts", 2) as c:
        pauses = keep_history(c, "host-0", "host-1")
        vm = c.create("db", "host-0", "memory_mib = 4\n[[vms.devices]]\ncount = 256\ninitial_mib = 0.01")
        print(outcome(c.await_end(c.begin(vm, "--pause-budget", "30ms", "--deadline", "40s"), 60)))
        print(pauses())
        return any(milliseconds > 30 for milliseconds, _, _ in pauses())


finish(main)
