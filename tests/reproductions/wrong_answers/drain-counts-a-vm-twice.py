"""A VM is being handed over from one host to another when a drain of both begins. It lands, and the drain moves it on.
The drain then says that 2 of 2 VMs moved, although the cluster has one VM and its dry run said 1. With --control, the
first migration has ended before the drain begins."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        if CONTROL:
            c.run("migrate", "db", "--to", "host-1")
            name = c.json("drain", "host-0", "host-1", "--no-wait")["name"]
        else:
            with c.handover_held("db", "host-1"):
                c.say("drain", "host-0", "host-1", "--dry-run")
                name = c.json("drain", "host-0", "host-1", "--no-wait")["name"]
        assert wait(lambda: c.ask("drain", "show", name).get("state") == "FINISHED", 60)
        c.say("drain", "watch", name)
        drain = c.json("drain", "show", name)
        return (drain["vms_moved"], drain["vms_total"]) != (1, 1)


finish(main)
