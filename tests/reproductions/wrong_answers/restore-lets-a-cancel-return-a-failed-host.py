"""A worker reports its host as failed, and the store is then restored from a backup that has the rollout. The host brings back its
cordon, but as if no worker had had it. So a cancel of the rollout puts the half-patched host into service. It should keep its cordon
until it is reported done. With --control the worker has not reported yet."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained


def offer(c, seconds):
    return wait(lambda: c.run("rollout", "next", "kernel", check=False).stdout.split(), seconds)


def take(c):
    host, lease = offer(c, 30)
    wait(lambda: lease.encode() in c.kept_by(host), 10)
    return host, lease


def restore(c, backup, host):
    c.lose_store_and_restore(backup)
    assert wait(lambda: c.ask("cluster", "show").get("restore", "0") != "0", 60)
    c.await_host(host, "UP")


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
