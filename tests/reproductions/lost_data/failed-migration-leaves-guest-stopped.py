"""A migration is reported FAILED while its VM's device still has a long queue of that migration's work, and the guest stands
still until the queue is gone.

The device regrows faster than it can make new state. There is no fault and no cap, yet the reason given is often "starved of
bandwidth". A second migration then waits for the same queue, says that it is waiting for its destination to make room, and is
aborted 15 s after its deadline. With `--control`, the device regrows twice a second."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, OVER, outcome

WATCH = 8


def main():
    every = 500 if "--control" in sys.argv else 1
    with Lab("--hosts", 2) as c:
        vm = c.create(
            "db",
            "host-0",
            f"""memory_mib = 4
            [[vms.devices]]
            state_mib = 1
            dirty_mib_s = 32
            load_ms = 60000
            [[vms.devices.regrow]]
            mib = 24
            every_ms = {every}
            driven_by = "device"
            """,
        )
        step, began = c.step("host-0", vm), time.monotonic()
        first = c.await_end(c.begin(vm, "--deadline", "5s", "--max-throttle", 0), 30)
        print("first: ", outcome(first))
        assert first["state"] == "FAILED"
        failed = time.monotonic()
        second = c.begin(vm, "--deadline", "2s", "--max-throttle", 0)
        time.sleep(WATCH)
        late = c.migration(second)
        print(f"second, {WATCH - 2} s past its deadline:", outcome(late))
        print("second:", outcome(c.await_end(second, 30)))
        # Asking the guest how far it has got would itself hold it up while its device is busy.
        (device,) = c.device_pids("host-0", vm)
        if not wait(lambda: open(f"/proc/{device}/stat").read().split()[2] == "S", 70):
            print("the device is still busy, over a minute after both migrations failed")
            return True
        ran = c.step("host-0", vm, 10) - step
        now = time.monotonic()
        lost_afterwards = now - failed - ran / 1000
        print(
            f"in {now - began:.0f} s, of which {now - failed:.0f} s came after the first failure, the guest ran for {ran / 1000:.1f} s"
        )
        return lost_afterwards > 3 or late["state"] not in OVER


finish(main)
