"""No fault. An operator leaves a host that is emptying out of a rollout with `baton rollout fail`, and then cancels the rollout.
The cancellation is confirmed, but that host's drain goes on and starts migration after migration, until the host is empty.
A cancelled rollout's drains should be cancelled. With --control the host is not reported failed first."""

import time

from rig.cluster import finish, wait
from rig.everyday import CONTROL, MEDIUM
from rig.maintained_fleet import Maintained


def main():
    with Maintained("--hosts", 3) as c:
        c.run("vm", "create", "web", "--count", 10, "--on", "host-0", *MEDIUM)
        c.run("host", "set", "host-0", "--cap", "80Mbit/s")
        c.run("rollout", "start", "kernel", "host-0")
        migrations = lambda: {m["name"] for m in c.json("migration", "list")}
        assert wait(migrations, 20)
        if not CONTROL:
            c.say("rollout", "fail", "kernel", "host-0", "--reason", "its tenants complain")
        assert c.say("rollout", "cancel", "kernel").returncode == 0
        time.sleep(2)
        before = migrations()
        assert len(before) < 8, "the drain was too quick"
        wait(lambda: "host-0" not in c.places().values(), 22)
        later = migrations() - before
        c.say("rollout", "list")
        c.say("drain", "list")
        print(
            f"{len(later)} migrations began over 2 s after the cancellation; VMs left on host-0:",
            c.running_on("host-0"),
        )
        return bool(later)


finish(main)
