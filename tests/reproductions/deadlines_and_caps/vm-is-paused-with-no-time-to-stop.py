"""A VM's device takes 10 s to stop, which its budget allows, and its deadline is 3 s. The pause cannot end in time, but the VM is paused
all the same, and stands still long after the deadline. With --control the deadline is 30 s, and the VM must move."""

import sys

from rig.cluster import finish, wait
from rig.data_path import keep_history
from rig.migration_probe import Lab, outcome

CONTROL = "--control" in sys.argv


def main():
    with Lab("--hosts", 2) as c:
        pauses = keep_history(c, "host-0", "host-1")
        vm = c.create("slow", "host-0", "memory_mib = 4\n[[vms.devices]]\ninitial_mib = 0.01\nstop_ms = 10000")
        ended = c.await_end(c.begin(vm, "--pause-budget", "30s", "--deadline", "30s" if CONTROL else "3s"), 40)
        print(outcome(ended))
        if CONTROL:
            return ended.get("state") != "COMPLETED"
        assert ended.get("state") == "FAILED"
        if ended.get("tally", {}).get("pauses_undone"):
            print("its pauses:", wait(pauses, 15) and pauses())
            return True
        return "to stop" not in ended["failure"]["detail"]


finish(main)
