"""A host joins the fleet and its rollout after the backup, and a worker has it when the store is restored. The rollout is in the
backup, so the host should be `ready` under its lease, and return to service once it is done. But it brings back two cordons, and keeps
one after the rollout has finished. With --control the host is added before the backup."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained, restore, take


def main():
    with Maintained("--hosts", 2) as c:
        backup = c.top + "/backup"
        c.run("rollout", "start", "kernel", "--all", "--max-hosts", 3)
        taken = [take(c), take(c)]
        if not CONTROL:
            c.run("cluster", "backup", backup)
        c.add_host("host-9")
        if CONTROL:
            c.run("cluster", "backup", backup)
        taken.append(take(c))
        restore(c, backup, "host-9")
        c.run("rollout", "resume", "kernel")
        for host, lease in taken:
            c.say("rollout", "done", "kernel", host, "--lease", lease)
        c.run("rollout", "work", "kernel", "--exec", "true")
        in_service = wait(lambda: not c.json("host", "show", "host-9")["cordoned"], 10)
        c.say("host", "show", "host-9")
        return not in_service


finish(main)
