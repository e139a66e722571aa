"""api.md: ListVms "lists by host or state". A real guest is stopped, and `baton vm list` shows it as stopped. Yet
`baton vm list --state stopped` lists nothing, and exits with 0. With --control the list also names the VM's host."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from rig.qemu_guests import images


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        site.create_stopped_guest("archive", "host-0")
        site.say("vm", "list")
        assert site.listing() == {"archive": ("STOPPED", "host-0")}
        flags = ("--state", "stopped", *(("--host", "host-0") if CONTROL else ()))
        site.say("vm", "list", *flags)
        return [vm["name"] for vm in site.json("vm", "list", *flags)] != ["archive"]


finish(main)
