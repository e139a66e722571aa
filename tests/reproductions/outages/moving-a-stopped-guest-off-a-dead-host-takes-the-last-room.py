"""A host has a running VM and a stopped real guest, and the other hosts have one free slot. The host dies. Before its fence,
`baton migrate`, with no destination, moves the stopped guest off the unreachable host at once, into that slot, so the VM that ran stays down.
A stopped guest should get only the room that the VMs which are down would leave. With --control there is no such command."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from rig.qemu_guests import images


def main():
    with images() as folder, Site("--hosts", 3, "--slots", 2, "--images", folder) as site:
        site.create_stopped_guest("archive", "host-0")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        site.run("vm", "create", "other", "--count", 2, "--on", "host-1", *SMALL)
        site.run("vm", "create", "another", "--on", "host-2", *SMALL)
        site.power_off("host-0")
        site.await_state("host", "host-0", "UNREACHABLE")
        if not CONTROL:
            assert site.say("migrate", "archive", "--no-wait").returncode != 2, "the command was not understood"
        within(10, lambda: site.host_of("archive") != "host-0")
        site.fence("host-0")
        runs = within(25, lambda: site.listing()["web"][0] in ("RUNNING", "MIGRATING"))
        site.say("vm", "list")
        assert runs or site.host_of("archive") != "host-0", "web is down for another reason"
        return not runs


finish(main)
