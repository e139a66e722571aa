"""A host that has a running VM, and a real guest that an operator has stopped, loses its power. `baton host fence --wait`
moves both at once, and `baton vm list --down` is empty. Yet the command waits for all of its time, says "Still down: 1",
and exits with 1. It should exit with 0 as soon as the running VM is back. With --control the guest is started first."""

import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site
from rig.qemu_guests import images


def main():
    with images() as folder, Site("--hosts", 3, "--racks", 3, "--images", folder) as site:
        site.create_stopped_guest("archive", "host-0")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        if CONTROL:
            site.run("vm", "start", "archive")
        site.power_off("host-0")
        site.await_state("host", "host-0", "UNREACHABLE")
        began = time.monotonic()
        fence = site.say("host", "fence", "--rack", "rack-0", "--powered-off", "--wait", "20s")
        print(f"it took {time.monotonic() - began:.0f} s")
        site.say("vm", "list")
        assert not site.json("vm", "list", "--down"), "some VM is really down"
        assert fence.returncode in (0, 1)
        return fence.returncode == 1


finish(main)
