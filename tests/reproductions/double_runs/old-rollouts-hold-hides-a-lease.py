"""A host has failed in a rollout that was then cancelled, so it keeps that cordon. A worker of the next rollout takes it, on a lease of
an hour. The store is then lost and restored. A host "keeps its rollout's cordon and lease on its disk, and brings them back"
(rollouts.md), but this one has kept only the old rollout's. So a second worker is given the host while the first one's lease stands.
With --control the old rollout's cordon is lifted first."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def offer(c, rollout, seconds):
    return wait(lambda: c.run("rollout", "next", rollout, check=False).stdout.split(), seconds)


def main():
    with Fleet("--hosts", 3) as c:
        c.run("rollout", "start", "patch-1", "host-0")
        host, lease = offer(c, "patch-1", 30)
        c.run("rollout", "fail", "patch-1", host, "--lease", lease)
        c.run("rollout", "cancel", "patch-1")
        if CONTROL:
            c.run("rollout", "done", "patch-1", host)

        c.run("rollout", "start", "patch-2", "host-0")
        assert wait(lambda: c.json("rollout", "hosts", "patch-2")[0]["state"] == "READY", 30)
        c.backup("backup")
        host, lease = offer(c, "patch-2", 30)
        print("the host has its lease on its disk:", wait(lambda: lease.encode() in c.kept_by(host), 5))

        c.restore("backup")
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)
        assert wait(lambda: c.run("rollout", "resume", "patch-2", check=False).returncode == 0, 30)
        second = offer(c, "patch-2", 10)
        print(f"the first worker holds {host} {lease}; a second is given:", *second or ["nothing"])
        return bool(second)


finish(main)
