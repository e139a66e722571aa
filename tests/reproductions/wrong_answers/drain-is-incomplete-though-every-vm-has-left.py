"""docs/api.md: a drain is INCOMPLETE if "VMs were left behind". One of its two hosts is undrained while that host's only VM is being handed
over. Both VMs leave, but the drain ends INCOMPLETE, "leaving 1 VM behind". With --control, the host is undrained just after the
handover."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-2")
        c.run("vm", "create", "quick", "--on", "host-0", *SMALL)
        c.run("vm", "create", "slow", "--on", "host-1", *SMALL, "--devices", 1, "--load", "8s")
        with c.handover_held("quick", "host-2"):
            drain = c.json("drain", "host-0", "host-1", "--no-wait")["name"]
            if not CONTROL:
                c.run("host", "undrain", "host-0")
        c.run("migration", "watch", "quick")
        if CONTROL:
            c.run("host", "undrain", "host-0")
        c.say("drain", "watch", drain)
        assert c.runners("quick") == c.runners("slow") == ["host-2"]
        return c.json("drain", "show", drain)["state"] != "FINISHED"


finish(main)
