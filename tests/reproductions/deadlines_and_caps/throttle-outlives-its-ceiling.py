"""A guest is being throttled. An operator sets the migration's ceiling to 0, which forbids throttling, and is told that this
was done. The guest stays throttled until the round of precopy in hand has been sent and loaded, which under a low cap takes
as long as one likes. With `--control`, the migration is cancelled instead."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create(
            "db", "host-0", "memory_mib = 4\n[[vms.devices]]\nstate_mib = 6\ndirty_mib_s = 40\nbulk_load_mib_s = 3"
        )
        throttle = lambda: c.stat("host-0", vm)["throttle_percent"]
        migration = c.begin(vm, "--deadline", "5m", "--max-guest-loss", "5m")
        assert wait(throttle, 45), "the guest was never throttled"
        c.run("host", "set", "host-0", "--cap", "1Mbit/s")
        time.sleep(1.5)
        before = throttle()
        assert before
        if "--control" in sys.argv:
            c.run("migration", "cancel", migration, "--no-wait")
        else:
            assert c.json("migration", "set", migration, "--max-throttle", 0)["settings"]["max_throttle_percent"] == 0
        step, began = c.step("host-0", vm), time.monotonic()
        lifted = wait(lambda: throttle() == 0, 15)
        print(
            f"the throttle was {before}%. {time.monotonic() - began:.1f} s after the change it is {throttle()}%, "
            f"and the guest has run for {(c.step('host-0', vm) - step) / 1000:.1f} s of them"
        )
        return not lifted


finish(main)
