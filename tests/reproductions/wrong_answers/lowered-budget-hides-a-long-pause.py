"""A VM whose device takes 4 s to stop moves with a pause budget of 30 s. While it is paused, the operator lowers the budget to 100 ms.
The pause runs its course, and the source measures it rightly. But that figure is dropped as too long for the new budget, and the
destination's is cut down to that budget. The migration is reported with a pause of about 0.1 s. With --control the budget stays."""

import time

from rig.cluster import finish, wait
from rig.data_path import keep_history
from rig.lost_records import CONTROL
from rig.migration_probe import Lab, outcome

SPEC = "memory_mib = 4\n[[vms.devices]]\ncount = 1\ninitial_mib = 0.01\nstop_ms = 4000"


def main():
    with Lab("--hosts", 3) as c:
        pauses = keep_history(c, "host-0", "host-1")
        vm = c.create("db", "host-0", SPEC)
        name = c.begin(vm, "--to", "host-1", "--pause-budget", "30s")
        assert wait(lambda: c.stat("host-0", vm, 0.5).get("state") != "running", 20), "it was never paused"
        time.sleep(1)
        if not CONTROL:
            c.run("migration", "set", name, "--pause-budget", "100ms")
        ended = c.await_end(name, 30)
        print(outcome(ended))
        if ended["state"] != "COMPLETED":
            return False
        time.sleep(1)
        c.say("migration", "watch", name)
        true_ms, told_ms = pauses()[0][0], int(c.migration(name)["tally"]["pause_us"]) // 1000
        print(f"the guest stood still for {true_ms} ms, and Baton says {told_ms} ms")
        return told_ms < true_ms / 2


finish(main)
