"""A host is renamed under a running guest, which is adopted. Later the guest switches itself off while its agent is down, and the
host dies. It should stay off (real-guests.md), but it is booted again: baton-qemu looks in the claim for the host's name that it was
started with, and so notes nothing. With --control the host keeps its name."""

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
    assert within(60, lambda: site.run("vm", "adopt", "db", "--on", "renamed", status=None).returncode == 0)
    site.await_state("vm", "db", "RUNNING")
    assert within(20, lambda: any("renamed" in claim.read_text() for claim in site.dir.glob("storage/vms/db/[0-9]*")))


def main():
    with images() as folder, Site("--images", folder) as site:
        guest = Guest(site, "db")
        guest.stat()
        if not CONTROL:
            rename(site)
        site.kill("host-0")
        site.run("vm", "console", "db", "--run-dir", site.dir / "host-0/run", input="poweroff -f\n", status=None)
        assert within(30, lambda: not guest.qemu_pids())
        print("noted:", within(5, lambda: list(site.dir.glob("storage/vms/db/ended-*"))))
        site.crash("host-0")
        site.start_only("host-0")
        assert within(60, lambda: guest.qemu_pids() or guest.shown()["state"] == "STOPPED")
        site.say("vm", "list")
        return bool(guest.qemu_pids())


finish(main)
