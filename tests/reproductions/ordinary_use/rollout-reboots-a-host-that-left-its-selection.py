"""A rollout selects hosts by a label. One of them is away for a moment before its turn, and so is blocked and then pending again.
An operator removes the label from it, and from another pending host, to spare them both. The other leaves the rollout, but
this one is emptied and rebooted all the same. A host that has not been begun, and no longer matches, should be left alone.
With --control it is never away."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, hosts
from rig.site_events import SMALL
from rig.maintained_fleet import Maintained


def main():
    with Maintained("--hosts", 5) as c:
        c.run("host", "label", *hosts(0, 2), "--set", "wave=1")
        for host in hosts(0, 2):
            c.run("vm", "create", "db-of-" + host, "--on", host, "--notice", "24h", *SMALL)
        c.run("rollout", "start", "kernel", "--label", "wave=1")
        if not CONTROL:
            c.stop("host-1")
            assert wait(lambda: c.steps("kernel")["host-1"] == "BLOCKED", 30)
            c.start("host-1")
            assert wait(lambda: c.steps("kernel")["host-1"] == "PENDING", 30)
        c.say("rollout", "hosts", "kernel")
        c.say("host", "label", "host-1", "host-2", "--remove", "wave")
        c.run("vm", "set", *c.places(), "--clear", "notice")
        c.conclude("rollout", "work", "kernel", "--exec", c.reboot + ' "$1"')
        rebooted = [host for host, _ in c.reboots]
        assert "host-0" in rebooted
        print("rebooted:", *rebooted)
        return rebooted != ["host-0"]


finish(main)
