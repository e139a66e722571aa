"""With no fault at all, a migration's deadline stops counting once its VM has been paused.

Two VMs are given a deadline of 3 s and a generous pause budget of 60 s. One's device needs 15 s to load its final state,
and it is moved 12 s after its deadline. The other's needs 100 s: it stays stopped for over 30 s, and only then is its migration
aborted. Either should have been running on its source, with its migration failed, from the third second on.
With `--control`, the budget is the default one."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, OVER, outcome

DEADLINE, GRACE = 3, 3


def main():
    budget = "300ms" if "--control" in sys.argv else "60s"
    shows = False
    with Lab("--hosts", 2) as c:
        for name, seconds in (("moved", 15), ("aborted", 100)):
            vm = c.create(
                name, "host-0", f"memory_mib = 4\n[[vms.devices]]\nfinal_kib = {seconds * 128}\nbulk_load_mib_s = 0.125"
            )
            migration = c.begin(vm, "--deadline", f"{DEADLINE}s", "--pause-budget", budget)
            assert wait(lambda: c.migration(migration).get("state") != "QUEUED", 10)
            time.sleep(DEADLINE + GRACE)
            state, runners = c.migration(migration)["state"], c.runners(vm)
            print(
                f"{vm}: {GRACE} s past the deadline the migration is {state}, and the VM runs on {runners or 'no host'}"
            )
            print("   in the end:", outcome(c.await_end(migration, 60)))
            shows |= state not in OVER or not runners
    return shows


finish(main)
