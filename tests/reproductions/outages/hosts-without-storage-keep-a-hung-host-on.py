"""Three hosts of eight, with neighbouring names, have lost their mount of the shared storage. Another host hangs. Four sound
hosts can read its beat, but the question goes to one host a second, in turn, and each pass over the three breaks the watch.
So Baton holds back for good, saying that no other host can read the beat, and the VM stays down. It should cut the power.
With --control all hosts have the storage."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 8) as site:
        site.add_power_panel("20s")
        mount = site.dir / "mount"
        mount.symlink_to(site.dir / "storage")
        for host in ("host-5", "host-6", "host-7"):
            site.set_flag(host, "--storage-dir", str(mount))
            site.restart(host)
            site.await_state("host", host, "UP")
        site.give("host-0", site.outlet("host-0"))
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        if not CONTROL:
            mount.unlink()
            mount.mkdir()
        site.hang("host-0")
        within(80, lambda: site.cuts)
        site.say("fencing", "show")
        return not site.cuts and site.json("host", "show", "host-0")["power"]["hold"] == "NO_SECOND_OPINION"


finish(main)
