"""A guest is stopped at the backup. A later `vm start` fails, since its kernel is no kernel, and the operator stops it again.
The kernel is put back. After a restore, `vm recover` boots the guest, though both the backup and the last order have it stopped,
and it has not run since. With --control there is no start."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import images
from support.store import restore


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        site.create_stopped_guest("db", "host-0")
        site.run("cluster", "backup", site.dir / "backup")
        if not CONTROL:
            kernel = site.dir / "storage/images/kernel"
            kernel.rename(kernel.with_name("aside"))
            kernel.write_text("cut short")
            site.run("vm", "start", "db", "--no-wait")
            assert within(30, lambda: "process_lost" in (site.dir / "host-0/log").read_text())
            site.say("vm", "list")
            site.run("vm", "stop", "db", "--force", "--timeout", "1m")
            site.await_state("vm", "db", "STOPPED")
            kernel.with_name("aside").replace(kernel)
        restore(site, site.dir / "backup")
        site.await_state("vm", "db", "MISSING")
        site.say("vm", "recover", "db", "--timeout", "30s")
        return site.await_state("vm", "db", "RUNNING", "STOPPED")["state"] == "RUNNING"


finish(main)
