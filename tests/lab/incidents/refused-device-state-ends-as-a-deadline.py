"""A destination's devices will not load a guest's state, since their firmware differs and no vfio-tag says so. The migration
was tried until its deadline, and unless that fell just as an attempt began, it ended as `deadline`, which hid the cause.
It should end before then, as `device`. With --control the firmware is the same."""

import time

from lab.accelerated_guest import ALL_DEVICES, an_accelerated_guest, offer, settings_script, summary_of
from lab.machines import on
from lab.scenario import CONTROL, finish, say

SYSTEMS = "debian-13,debian-13-qemu-11,debian-13-qemu-11"
DEADLINE_S = 90


def main() -> bool:
    offer(2)
    if not CONTROL:
        on("host-2", settings_script(ALL_DEVICES, {"model": 1}))
    with an_accelerated_guest("older", 2) as guest:
        began = time.monotonic()
        migration = guest.migrate("host-2", "--deadline", f"{DEADLINE_S}s")
        took_s = time.monotonic() - began
        say(summary_of(migration), failure := migration.get("failure"))
        guest.check()
        if migration["state"] == "COMPLETED":
            assert CONTROL, "the devices took a state that does not suit them"
            return False
        return took_s >= DEADLINE_S - 5 or failure["reason"] != "REASON_DEVICE" or "vfio-tag" not in failure["detail"]


finish(main)
