"""Two hosts share one core, which is taken away for 150 ms at a time, as a hypervisor may take a virtual one. A busy loop with a
higher real-time priority than Baton's stands in for that. The watchdog cannot run either, so a pause that meets such a spell overruns its
budget of 100 ms. Each spell begins as a pause does. With --control the loop has the ordinary priority, and no pause overruns."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish
from rig.data_path import keep_history
from rig.migration_probe import Lab

TIMED = True
ALONE = True
BUDGET_MS = 100
SPEC = "memory_mib = 1\npacked = true\n[[vms.devices]]\ninitial_mib = 0.01\nstop_ms = 20"
THIEF = """
import random, sys, time
history = open(sys.argv[1])
for _ in range(100):
    time.sleep(random.uniform(0.1, 0.5))
    history.read()
    while '"stop"' not in history.read(): time.sleep(0.002)
    end = time.monotonic() + 0.15
    while time.monotonic() < end: pass
"""


def main():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with Lab("--hosts", 2) as c:
        pauses = keep_history(c, "host-0", "host-1")
        vms = [c.create(f"vm{i}", f"host-{i % 2}", SPEC) for i in range(8)]
        end = time.monotonic() + 20

        def overran():
            return any(milliseconds > BUDGET_MS for milliseconds, _, _ in pauses())

        def keep_moving(vm):
            while time.monotonic() < end and not overran():
                c.run("migrate", vm, "--pause-budget", f"{BUDGET_MS}ms", "--deadline", "10s", check=False)

        thief = subprocess.Popen([sys.executable, "-c", THIEF, c.top + "/history"])
        try:
            if "--control" not in sys.argv:
                os.sched_setscheduler(thief.pid, os.SCHED_FIFO, os.sched_param(3))
            with ThreadPoolExecutor(len(vms)) as pool:
                list(pool.map(keep_moving, vms))
        finally:
            thief.kill()
        assert pauses()
        print(f"the longest of {len(pauses())} pauses:", pauses()[:3])
        return overran()


finish(main)
