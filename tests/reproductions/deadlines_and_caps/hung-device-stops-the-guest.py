"""A device on the source hangs (SIGSTOP) in precopy. docs/promises.md says that the guest runs on, and that the tenant sees no
more than a pause within the budget. But a guest that writes to its devices stands still until the device is called hung,
1.5 s later. With `--control`, nothing hangs."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome

BUDGET = 0.3


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create(
            "db",
            "host-0",
            "memory_mib = 16\ndirty_mib_s = 100\n" "[[vms.devices]]\nstate_mib = 1\ndirty_mib_s = 1\nload_ms = 30000",
        )
        (device,) = c.device_pids("host-0", vm)
        migration = c.begin(vm)
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 5)

        def lost_in_two_seconds(hang):
            step, began = c.step("host-0", vm), time.monotonic()
            if hang:
                c.freeze(device)
            time.sleep(2)
            c.thaw(device)
            ran = (c.step("host-0", vm) - step) / 1000
            return time.monotonic() - began - ran

        usual = lost_in_two_seconds(False)
        assert usual < BUDGET / 2, "this machine is too busy to tell"
        lost = lost_in_two_seconds("--control" not in sys.argv)
        print(f"in 2 s the guest lost {usual:.2f} s before, and {lost:.2f} s now;", outcome(c.migration(migration)))
        return lost > 2 * BUDGET


finish(main)
