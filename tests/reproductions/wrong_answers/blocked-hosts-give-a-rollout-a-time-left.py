"""The manual says that a rollout gives no time left before its first window is done. But a host that is blocked, since its VM failed
to move, counts as a report. So a rollout that has maintained nothing says that it will end within seconds.
With --control the first host's VM can move."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, MEDIUM
from rig.maintained_fleet import Maintained
from rig.site_events import SMALL


def main():
    with Maintained("--hosts", 3) as c:
        for i in range(3):
            c.run("vm", "create", f"web-{i}", "--on", f"host-{i}", *(MEDIUM if i else SMALL))
        if not CONTROL:
            c.run("host", "set", "host-0", "--cap", "2Mbit/s")
        c.run("rollout", "start", "kernel", "--all", "--deadline", "5s")
        assert wait(lambda: "READY" in c.steps("kernel").values(), 60)
        rollout = c.json("rollout", "show", "kernel")
        c.say("rollout", "show", "kernel")
        assert rollout["counts"]["done"] == 0 and (CONTROL or rollout["counts"]["blocked"] > 0)
        return rollout.get("seconds_left") is not None


finish(main)
