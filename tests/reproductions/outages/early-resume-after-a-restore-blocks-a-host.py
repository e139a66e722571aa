"""A backup has host-0 as ready. It is then done, and takes a VM. After a restore, the rollout is resumed before host-0 has reported.
docs/rollouts.md: such hosts "are maintained again once you resume the rollout". It is blocked instead, and the worker exits with 1.
It also showed with no agent stopped, when the resume followed the restore at once. With --control the resume follows the report."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained, restore
from rig.site_events import SMALL


def main():
    with Maintained("--hosts", "3") as c:
        c.run("vm", "create", "web", "--on", "host-1", *SMALL)
        c.run("rollout", "start", "kernel", "host-0")
        assert wait(lambda: c.steps("kernel") == {"host-0": "READY"}, 30)
        c.run("cluster", "backup", c.top + "/backup")
        c.run("rollout", "work", "kernel", "--exec", "true")
        c.run("migrate", "web", "--to", "host-0")
        c.stop("host-0")
        restore(c, c.top + "/backup", "host-1")
        if not CONTROL:
            c.run("rollout", "resume", "kernel", "--timeout", "30s")
        c.start("host-0")
        c.await_host("host-0", "UP")
        assert wait(lambda: c.serves("web", 0, 0), 30)
        if CONTROL:
            c.run("rollout", "resume", "kernel", "--timeout", "30s")
        return c.conclude("rollout", "work", "kernel", "--exec", "true").returncode != 0


finish(main)
