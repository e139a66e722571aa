"""A host is renamed as the runbook says. Before its real guest is adopted, `vm stop --force` is accepted. There is no fault and
no restore, and the order is for the very process that is then adopted. The adoption drops it, and the guest runs on for good.
With --control the stop comes after the adoption."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import images
from support.cluster import baton
from support.real_guests import Guest


def rename(site):
    baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
    site.kill("host-0", signal.SIGTERM)
    site.set_flag("host-0", "--name", "renamed")
    site.set_flag("host-0", "--certs", str(site.dir / "certs/host-renamed"))
    site.start_only("host-0")
    site.await_state("host", "host-0", "UNREACHABLE")
    assert within(60, lambda: site.listing()["web"] == ("UNRECORDED", "renamed"))


def main():
    with images() as folder, Site("--images", folder) as site:
        guest = Guest(site, "web")
        rename(site)
        stop = ("vm", "stop", "web", "--force", "--no-wait")
        if not CONTROL:
            site.run(*stop)
        site.run("vm", "adopt", "web", "--on", "renamed")
        site.await_state("vm", "web", "RUNNING", "STOPPED")
        if CONTROL:
            site.run(*stop)
        within(20, lambda: not guest.qemu_pids())
        site.say("vm", "list")
        return bool(guest.qemu_pids())


finish(main)
