"""As in drain-counts-a-vm-twice, a VM is being handed over from host-0 to host-1 when a drain of both begins. It lands, and waits
there for room. host-1 is then undrained. The drain ends with 1 of 2 VMs moved, although the cluster has one VM. With --control,
the migration has ended before the drain begins."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.stop("host-2")
        c.await_host("host-2", "UNREACHABLE")
        start_drain = lambda: c.json("drain", "host-0", "host-1", "--no-wait")["name"]
        if CONTROL:
            c.run("migrate", "db", "--to", "host-1")
            name = start_drain()
        else:
            with c.handover_held("db", "host-1"):
                name = start_drain()
        assert wait(lambda: "host-2" in c.ask("drain", "show", name).get("waiting_for", ""), 30)
        c.run("host", "undrain", "host-1")
        assert wait(lambda: c.ask("drain", "show", name).get("state") in ("FINISHED", "INCOMPLETE"), 30)
        c.say("drain", "show", name)
        return c.json("drain", "show", name)["vms_total"] != 1


finish(main)
