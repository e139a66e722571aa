"""A source's agent is frozen (SIGSTOP) while it has its guest throttled by 99%. The VM's process has a watchdog for a pause,
but none for a throttle, and does not know the deadline. So long after the deadline, when the controller and the destination
have both given the migration up, the guest still runs at a hundredth of its speed, for as long as the agent stays frozen.
With `--control`, the agent is killed instead."""

import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome

DEADLINE = 8


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create(
            "db",
            "host-0",
            "memory_mib = 4\n[[vms.devices]]\nload_ms = 1000\n" "[[vms.devices.regrow]]\nmib = 0.1\nevery_ms = 100",
        )
        throttle = lambda: c.stat("host-0", vm)["throttle_percent"]
        migration, began = c.begin(vm, "--deadline", f"{DEADLINE}s", "--max-guest-loss", "5m"), time.monotonic()
        assert wait(lambda: throttle() == 99, DEADLINE), "the guest was never throttled"
        agent = c.program("host-0")["pid"]
        os.kill(agent, signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
        try:
            time.sleep(began + DEADLINE + 17 - time.monotonic())
            step = c.step("host-0", vm)
            time.sleep(3)
            print("20 s past the deadline:", outcome(c.migration(migration)))
            print(
                f"the throttle is {throttle()}%, and in the last 3 s the guest ran for {c.step('host-0', vm) - step} ms"
            )
            return throttle() > 0
        finally:
            c.thaw(agent)


finish(main)
