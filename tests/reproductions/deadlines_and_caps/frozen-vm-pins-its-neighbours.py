"""One VM's process on the source is frozen (SIGSTOP) just as its pause begins. Its agent waits for its answer with no limit:
the migration stays RUNNING long past its deadline, and keeps the host's place for a pause meanwhile. So a healthy VM beside it
can never pause, and its migration fails too, "waiting for the store or its turn". With `--control`, nothing is frozen."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome

SPEC = "memory_mib = 4\n[[vms.devices]]\ncount = 4\nfinal_kib = 8192\nstop_ms = 500"


def main():
    with Lab("--hosts", 3) as c:
        frozen, healthy = c.create("frozen", "host-0", SPEC), c.create("healthy", "host-0", SPEC)
        pid = c.vm_pid("host-0", frozen)
        first = c.begin(frozen, "--deadline", "6s", "--pause-budget", "2s", "--to", "host-1")
        assert wait(lambda: c.stat("host-0", frozen).get("state") == "paused", 6)
        if "--control" not in sys.argv:
            c.freeze(pid)
        time.sleep(10)
        second = c.await_end(c.begin(healthy, "--deadline", "15s", "--pause-budget", "2s", "--to", "host-2"), 40)
        first = c.migration(first)
        print("the frozen VM, whose deadline was 6 s:", outcome(first))
        print("the healthy VM, begun 4 s after that: ", outcome(second))
        c.thaw(pid)
        return first["state"] == "RUNNING" or second["state"] != "COMPLETED"


finish(main)
