"""A worker kills its command at an --exec-time-limit that an operator has removed, seconds after that was confirmed. The host fails,
and the rollout halts. rollouts.md: `rollout set` changes limits while it runs, and "`0` removes an optional limit".
The worker hears of the change only when it next renews its lease: after 30 s by default, or 15 minutes with --lease-time 1h.

With --control the limit is removed before the command begins."""

import time

from rig.workers import CONTROL, PATCH, Site
from rig.cluster import finish, wait


def main():
    with Site() as c:
        c.must("rollout", "start", "k", "host-0", "--exec-time-limit", "15s")
        if CONTROL:
            c.must("rollout", "set", "k", "--exec-time-limit", 0)
        worker = c.background("rollout", "work", "k", "--exec", PATCH)
        assert wait(c.begun, 60)
        began = time.monotonic()
        c.must("rollout", "set", "k", "--exec-time-limit", 0)
        assert time.monotonic() < began + 10, "the change came too late to tell"
        print(f"The limit was removed {time.monotonic() - began:.1f} s into the command.")
        time.sleep(began + 18 - time.monotonic())
        c.end("host-0")
        print("The worker exited with", worker.wait(30))
        c.say("rollout", "show", "k")
        return c.ended() != ["host-0"]


finish(main)
