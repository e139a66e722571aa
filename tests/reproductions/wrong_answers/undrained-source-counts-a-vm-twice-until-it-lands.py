"""A VM is being handed over from host-0 to host-1 when a drain of both begins. host-0 is undrained, and the drain is cancelled before the VM
lands. The drain says for good that it had 2 VMs, although the cluster has one. With --control, nothing is undrained."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with c.handover_held("db", "host-1"):
            name = c.json("drain", "host-0", "host-1", "--no-wait")["name"]
            if not CONTROL:
                c.run("host", "undrain", "host-0")
            c.run("drain", "cancel", name)
        assert wait(lambda: c.ask("vm", "show", "db").get("state") == "RUNNING", 30)
        c.say("drain", "show", name)
        return c.json("drain", "show", name)["vms_total"] != 1


finish(main)
