"""The only host with a free slot has lost its mount of the shared storage, so `vm restart --elsewhere` is rightly refused. The VM's host then
stalls. Baton cuts its power all the same, which ends the VM, and the VM cannot start. The brake `vms_could_not_resume` should hold.
With --control that host keeps its storage."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 3, "--slots", 1) as site:
        site.add_power_panel("2s")
        mount = site.dir / "mount"
        mount.symlink_to(site.dir / "storage")
        site.set_flag("host-2", "--storage-dir", str(mount))
        site.restart("host-2")
        site.await_state("host", "host-2", "UP")
        site.give("host-0", site.outlet("host-0"))
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        site.run("vm", "create", "other", "--on", "host-1", *SMALL)
        if not CONTROL:
            mount.unlink()
            mount.mkdir()
            assert site.say("vm", "restart", "web", "--elsewhere", "--no-wait").returncode != 0
        site.hang("host-0")

        def is_held():
            return site.json("host", "show", "host-0")["power"]["hold"] == "VMS_COULD_NOT_RESUME"

        assert within(60, lambda: site.cuts or is_held()), "neither a cut nor a brake"
        if not site.cuts:
            return False
        site.await_state("host", "host-0", "FENCED")
        runs = within(25, lambda: site.listing()["web"][0] == "RUNNING")
        site.say("vm", "list")
        return not runs


finish(main)
