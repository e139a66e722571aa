"""A guest is stopped at the backup. The store is restored, the guest is recovered and started, and then the site loses its power and
the store again. After a restore of the same backup, `vm recover` leaves the guest off, though it has been started since and never stopped.
With --control there is only the second restore."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from rig.qemu_guests import images
from support.store import restore


def recover(site):
    site.await_state("vm", "db", "MISSING")
    site.say("vm", "recover", "db", "--timeout", "1m")
    return site.await_state("vm", "db", "RUNNING", "STOPPED")["state"]


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        site.create_stopped_guest("db", "host-0")
        site.run("cluster", "backup", site.dir / "backup")
        if not CONTROL:
            restore(site, site.dir / "backup")
            assert recover(site) == "STOPPED"
        site.run("vm", "start", "db", "--timeout", "1m")
        site.crash("host-0")
        restore(site, site.dir / "backup")
        site.start_only("host-0")
        return recover(site) == "STOPPED"


finish(main)
