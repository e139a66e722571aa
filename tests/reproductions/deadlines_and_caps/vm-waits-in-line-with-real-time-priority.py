"""A VM is ready to pause while others' long pauses have the destination's link, so it waits in line for its turn. Its arriving
process has real-time priority for the first half second of that wait, seconds before the pause. By the time that the pause
begins it has lost it again."""

import contextlib
import os
import time

from rig.cluster import finish, wait
from rig.lost_records import Fleet
from rig.site_events import SMALL

TIMED = True
EVERY_S = 0.01
ALLOWED_S = 0.3


def main():
    with Fleet("--hosts", 3) as c:
        # So that any two pauses need more of its link than it gives at once.
        c.set_flag("host-2", "--slack", "1us")
        c.restart_agent("host-2")
        shape = (*SMALL, "--dirty", "1MiB/s", "--devices", 1)
        c.run("vm", "create", "slow", "--count", 3, "--on", "host-0", *shape, "--stop", "3s")
        c.run("vm", "create", "db", "--on", "host-1", *shape, "--stop", "200ms")
        slow = [f"slow-{number}" for number in range(3)]
        for vm in slow:
            c.in_background("migrate", vm, "--to", "host-2", "--pause-budget", "20s")
        assert wait(lambda: any('"paused"' in c.guest("host-0/run", vm, "stat") for vm in slow), 20), "none paused"
        command = c.in_background("migrate", "db", "--to", "host-2", "--pause-budget", "5s")
        raised = []
        while command.poll() is None:
            time.sleep(EVERY_S)
            with contextlib.suppress(OSError, ValueError):
                if os.sched_getscheduler(c.vm_pid("host-2", "db")) & ~os.SCHED_RESET_ON_FORK != os.SCHED_OTHER:
                    raised.append(time.monotonic())
        assert command.returncode == 0, command.stdout.read()
        last_second = time.monotonic() - 1
        early = [moment for moment in raised if moment < last_second]
        early_s, in_pause = len(early) * EVERY_S, len(raised) > len(early)
        print(f"it had a real-time priority for {early_s:.2f} s long before its pause, and in its pause: {in_pause}")
        return early_s > ALLOWED_S or (raised and not in_pause)


finish(main)
