"""A rollout is begun after the backup, and a worker has a host under a lease of an hour when the store is restored. The host
shows its lease, but only a cordon is written. The rollout is started again, and gives that host to a second worker at once.
With --control the backup has the rollout."""

from rig.cluster import finish
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained, offer, restore, take


def main():
    with Maintained("--hosts", 2) as c:
        backup = c.top + "/backup"
        if not CONTROL:
            c.run("cluster", "backup", backup)
        c.run("rollout", "start", "kernel", "host-0")
        if CONTROL:
            c.run("cluster", "backup", backup)
        first = take(c)
        restore(c, backup, "host-0")
        c.say("rollout", "start", "kernel", "host-0")
        c.say("rollout", "resume", "kernel")
        second = offer(c, 15)
        print("the workers have:", first, second)
        return bool(second)


finish(main)
