"""A VM that has moved before is paused for a handover, which fails. Its claim cannot be written for a while, so it is reported as stopped.
Then the same process resumes, and `baton events` says that the VM was restarted. With --control the storage keeps working."""

import contextlib

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from rig.qemu_guests import held
from support.store import mounted


def main():
    with Site("--hosts", 5) as site:
        shown = lambda: site.json("vm", "show", "web")
        site.run("vm", "create", "web", "--on", "host-2", *SMALL)
        site.run("migrate", "web", "--to", "host-0")
        epoch = shown()["epoch"]
        with held(site, "web", "host-0", "handover") as migration:
            site.kill("host-1")
        site.await_state("vm", "web", "IN_DOUBT")
        site.run("migration", "cancel", migration, "--no-wait")
        folder = str(site.dir / "storage/vms/web")
        with contextlib.nullcontext() if CONTROL else mounted(folder, "--bind", "-o", "ro", folder):
            site.start_only("host-1")
            assert CONTROL or within(60, lambda: shown()["state"] == "STARTING"), shown()
        site.await_state("vm", "web", "RUNNING")
        assert within(60, lambda: shown()["started_from"] == "resume") and shown()["epoch"] == epoch, shown()
        site.say("events", "--vm", "web")
        return bool(site.json("events", "--vm", "web", "--kind", "vm_restarted"))


finish(main)
