"""A lone host loses its path to the controllers and its mount of the storage, as when its only cable is pulled. Its guest
runs on, but nothing can show that, so Baton takes it for hung and cuts its power. A real guest would lose its memory.
With --control the host keeps the storage."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Relay, Site, within


def main():
    with Site("--hosts", 3) as site, Relay(site.controllers[0]) as path:
        site.add_power_panel("2s")
        mount = site.dir / "mount"
        mount.symlink_to(site.dir / "storage")
        site.set_flag("host-0", "--storage-dir", str(mount))
        site.set_flag("host-0", "--controllers", path.address)
        site.restart("host-0")
        site.await_state("host", "host-0", "UP")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        site.give("host-0", site.outlet("host-0"))
        if not CONTROL:
            mount.unlink()
        path.cut()

        def is_seen_alive():
            return site.json("host", "show", "host-0")["power"]["hold"] == "SEEN_ALIVE"

        assert within(90, lambda: site.cuts or is_seen_alive()), "neither a cut nor a sign of life"
        print("cuts, with the number of running VMs:", site.cuts)
        return any(running for _, running in site.cuts)


finish(main)
