"""A worker reports its host as failed, and the store is then restored from a backup that has the rollout. The host brings back its
cordon, but as if no worker had had it. So a cancel of the rollout puts the half-patched host into service. It should keep its cordon
until it is reported done. With --control the worker has not reported yet."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained, restore, take


def main():
    with Maintained("--hosts", 2) as c:
        backup = c.top + "/backup"
        c.run("rollout", "start", "kernel", "--all")
        c.run("cluster", "backup", backup)
        host, lease = take(c)
        if not CONTROL:
            c.run("rollout", "fail", "kernel", host, "--lease", lease, "--reason", "its firmware is half written")
            wait(lambda: lease.encode() not in c.kept_by(host), 5)
        restore(c, backup, host)
        c.say("rollout", "hosts", "kernel")
        c.run("rollout", "cancel", "kernel")
        lifted = wait(lambda: not c.json("host", "show", host)["cordoned"], 15)
        return lifted


finish(main)
