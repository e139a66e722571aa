"""A host has a running VM and a real guest that an operator has stopped. The other hosts have one free slot. The host
hangs. Baton counts only the running VM, finds room for it, and cuts the power. After the fence it gives that slot to
the stopped guest, so the VM that ran stays down. It should run again, or the brake `vms_could_not_resume` should have
kept the power on. With --control the stopped guest is deleted first."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from rig.qemu_guests import images


def main():
    with images() as folder, Site("--hosts", 3, "--slots", 2, "--images", folder) as site:
        site.add_power_panel("2s")
        site.give("host-0", site.outlet("host-0"))
        site.create_stopped_guest("archive", "host-0")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        site.run("vm", "create", "other", "--count", 2, "--on", "host-1", *SMALL)
        site.run("vm", "create", "another", "--on", "host-2", *SMALL)
        if CONTROL:
            site.run("vm", "delete", "archive")
        site.hang("host-0")

        def is_held():
            return site.json("host", "show", "host-0")["power"]["hold"] == "VMS_COULD_NOT_RESUME"

        assert within(90, lambda: site.cuts or is_held()), "neither a cut nor a brake"
        if not site.cuts:
            return False
        site.await_state("host", "host-0", "FENCED")
        runs = within(20, lambda: site.listing()["web"][0] == "RUNNING")
        site.say("vm", "list")
        return not runs


finish(main)
