"""A real guest's destination crashes in the handover, before it has claimed the guest. The source, which holds the paused guest,
is renamed as the runbook says, and the destination is fenced. `vm adopt` refuses the only copy, since the VM "is now on" the old
name, and both that and the VM's note say to `vm end` it. With --control the agent keeps its name, and the guest resumes."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import held, images
from support.cluster import baton
from support.real_guests import Guest


def main():
    with images() as folder, Site("--hosts", 5, "--images", folder) as site:
        guest = Guest(site, "web")
        processes = guest.qemu_pids()
        with held(site, "web", "host-0", "handover"):
            site.crash("host-1")
        site.await_state("vm", "web", "IN_DOUBT")

        site.kill("host-0", signal.SIGTERM)
        if not CONTROL:
            baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
            site.set_flag("host-0", "--name", "renamed")
            site.set_flag("host-0", "--certs", str(site.dir / "certs/host-renamed"))
        site.start_only("host-0")
        site.fence("host-1")
        if not CONTROL:
            site.await_state("host", "host-0", "UNREACHABLE")

        def runs():
            site.run("vm", "adopt", "web", "--on", "renamed", status=None)
            return site.json("vm", "show", "web")["state"] in ("RUNNING", "MIGRATING")

        if within(20, runs):
            return guest.qemu_pids() != processes
        site.say("vm", "adopt", "web", "--on", "renamed")
        site.say("vm", "list")
        return True


finish(main)
