"""Four hosts send easy VMs to one, through a queue of 1 ms, with a budget of 700 ms. Such a pause has over 500 ms to spare, so it asks for
no quiet even on a path that has lost one. The bug shows, in about half of the runs, if a VM is refused or loses a second pause. With
--control the budget is 300 ms. Needs root, for a network namespace of its own."""

import sys

from rig.cluster import wait
from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import OVER, Lab

SPEC = """memory_mib = 8
packed = true
[[vms.devices]]
count = 10
initial_mib = 0.01
final_kib = 128
stop_ms = 20
resume_ms = 45"""


def main():
    budget = "300ms" if "--control" in sys.argv else "700ms"
    with Lab("--hosts", 5) as c:
        slow_down_path_to(c, "host-0", "400mbit", queue="1ms")
        vms = [c.create(f"vm{i}", f"host-{1 + i % 4}", SPEC) for i in range(40)]
        names = [c.begin(vm, "--to", "host-0", "--deadline", "25s", "--pause-budget", budget) for vm in vms]
        wait(lambda: all(c.migration(name).get("state") in OVER for name in names), 30)
        ended = [c.migration(name) for name in names]
        undone = [migration.get("tally", {}).get("pauses_undone", 0) for migration in ended]
        refused = sum(migration.get("failure", {}).get("reason") == "REASON_PAUSE_BUDGET" for migration in ended)
        print(f"{refused} VMs were refused; the pauses that each lost: {undone}")
        return refused > 0 or max(undone) >= 2


in_own_network(main)
