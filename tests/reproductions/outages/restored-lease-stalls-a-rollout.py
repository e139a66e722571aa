"""The backup is taken while a worker has a host. That host is then done and is given VMs, and the store is lost and restored.
The manual says that hosts that were done since the backup are maintained again once the rollout is resumed. But the host is `ready`
with VMs on it: nothing empties it, no worker gets it, and it keeps the window's only place, so the worker waits for ever.
With --control the backup is taken just before the worker takes the host."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained
from rig.site_events import SMALL


def main():
    with Maintained("--hosts", 3) as c:
        backup = c.top + "/backup"
        c.run("vm", "create", "web", "--count", 3, *SMALL)
        c.run("rollout", "start", "kernel", "--all")
        assert wait(lambda: "READY" in c.steps("kernel").values(), 30)
        if CONTROL:
            c.run("cluster", "backup", backup)
        take = ("rollout", "next", "kernel", "--lease-time", "3s")
        host, lease = wait(lambda: c.run(*take, check=False).stdout.split(), 30)
        if not CONTROL:
            c.run("cluster", "backup", backup)
        c.run("rollout", "done", "kernel", host, "--lease", lease)
        assert wait(lambda: "READY" in c.steps("kernel").values() and host in c.places().values(), 30)
        c.lose_store_and_restore(backup)
        assert wait(lambda: c.ask("cluster", "show").get("restore", "0") != "0", 60)
        assert wait(lambda: [each["state"] for each in c.ask("host", "list")] == ["UP"] * 3, 60)
        assert wait(lambda: not c.vms_down() and host in c.places().values(), 30)
        c.run("rollout", "resume", "kernel")
        worker = c.in_background("rollout", "work", "kernel", "--exec", "true")
        for _ in range(2):
            if wait(lambda: c.json("rollout", "show", "kernel")["state"] == "FINISHED", 25):
                return False
            c.say("rollout", "hosts", "kernel")
            c.run("rollout", "resume", "kernel")
        c.say("rollout", "show", "kernel")
        print(c.places(), "the worker:", worker.poll(), worker.said())
        return c.steps("kernel")[host] == "READY"


finish(main)
