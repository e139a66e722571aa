"""No fault. While a rollout is under way, an operator sets the reserve for restarts with `baton fencing set --reserve 5`. From then
on the rollout's own command, repeated word for word, is refused as having "other hosts, limits or settings", and advises another
name, which is refused too. Repeating it should carry on. With --control the reserve is not changed."""

from rig.cluster import finish
from rig.everyday import CONTROL
from rig.site_events import SMALL
from rig.maintained_fleet import Maintained


def main():
    with Maintained("--hosts", 3) as c:
        c.run("vm", "create", "web", "--count", 3, *SMALL)
        start = ("rollout", "start", "kernel", "--all", "--exec", f"test -e {c.top}/mended")
        assert c.conclude(*start).returncode == 1
        open(c.top + "/mended", "w").close()
        c.run("rollout", "done", "kernel", next(host for host, state in c.steps("kernel").items() if state == "FAILED"))
        c.run("rollout", "resume", "kernel")
        if not CONTROL:
            c.run("fencing", "set", "--reserve", 5)
        return c.conclude(*start).returncode != 0


finish(main)
