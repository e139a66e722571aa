"""A destination's agent is frozen for 1.7 s during precopy. Afterwards the source postpones its pause, since that host
has been late. All that time the arriving VM's process has a real-time priority, which only a pause should give it, and so
takes processors from the host's other guests. With --control nothing is frozen."""

import contextlib
import os
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

TIMED = True
# A destination takes the priority when a pause is announced, and keeps it for half a second if none follows.
ALLOWED_S = 1.5


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "1s")
        command = c.in_background("migrate", "db", "--to", "host-1")
        assert wait(lambda: c.guest("host-1/run", "db", "stat").startswith("ok"), 20), "it did not begin to arrive"
        time.sleep(0.3)
        if not CONTROL:
            with c.frozen(c.program("host-1")["pid"]):
                time.sleep(1.7)
        raised, looked = 0, time.monotonic()
        while command.poll() is None:
            time.sleep(0.02)
            with contextlib.suppress(OSError, ValueError):
                if os.sched_getscheduler(c.vm_pid("host-1", "db")) & ~os.SCHED_RESET_ON_FORK != os.SCHED_OTHER:
                    raised += time.monotonic() - looked
            looked = time.monotonic()
        assert command.returncode == 0, command.stdout.read()
        print(f"the arriving VM had a real-time priority for {raised:.1f} s")
        return raised > ALLOWED_S


finish(main)
