"""A host is renamed with a typing mistake, and so is renamed again before its guest is adopted. The adoption then takes the copy for
a stranger's, as after a restore, and drops an accepted `vm stop --force`. With --control it is renamed once."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import images
from support.cluster import baton
from support.real_guests import Guest


def rename(site, old, new):
    baton("certs", "--dir", site.dir / "certs", "--role", "host", new)
    site.kill("host-0", signal.SIGTERM)
    site.set_flag("host-0", "--name", new)
    site.set_flag("host-0", "--certs", str(site.dir / f"certs/host-{new}"))
    site.start_only("host-0")
    site.await_state("host", old, "UNREACHABLE")
    assert within(60, lambda: any(vm["host"] == new for vm in site.json("vm", "list")))


def main():
    with images() as folder, Site("--hosts", 5, "--images", folder) as site:
        guest = Guest(site, "web")
        if not CONTROL:
            rename(site, "host-0", "remaned")
        rename(site, "host-0" if CONTROL else "remaned", "renamed")
        site.say("vm", "list")
        site.run("vm", "stop", "web", "--force", "--no-wait")
        site.say("vm", "adopt", "web", "--on", "renamed")
        within(20, lambda: not guest.qemu_pids())
        site.say("vm", "list")
        return bool(guest.qemu_pids())


finish(main)
