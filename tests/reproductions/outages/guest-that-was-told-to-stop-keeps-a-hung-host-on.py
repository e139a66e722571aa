"""A host with a VM and a real guest hangs, and the other hosts have one free slot, so the brake `vms_could_not_resume` rightly holds. The operator
gives up the real guest with `vm stop --force`. The planner would now give the slot to the other VM, but the brake still wants room for both, so the
host is never cut and that VM stays down. With --control the guest is stopped before the hang."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from rig.qemu_guests import images
from support.real_guests import Guest


def main():
    with images() as folder, Site("--hosts", 3, "--slots", 2, "--images", folder) as site:
        site.add_power_panel("2s")
        site.give("host-0", site.outlet("host-0"))
        Guest(site, "batch")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        site.run("vm", "create", "other", "--count", 2, "--on", "host-1", *SMALL)
        site.run("vm", "create", "another", "--on", "host-2", *SMALL)

        def is_held():
            return site.json("host", "show", "host-0")["power"]["hold"] == "VMS_COULD_NOT_RESUME"

        if CONTROL:
            site.run("vm", "stop", "batch", "--force")
        site.hang("host-0")
        if not CONTROL:
            assert within(50, is_held), "no brake"
            site.run("vm", "stop", "batch", "--force", "--no-wait")
        if within(60 if CONTROL else 30, lambda: site.cuts):
            return False
        site.say("fencing", "show")
        assert is_held(), "neither a cut nor a brake"
        site.power_off("host-0")
        within(20, lambda: site.listing()["web"][0] == "RUNNING")
        print("once the power is off:")
        site.say("vm", "list")
        return True


finish(main)
