"""A guest runs at the backup. It is then stopped and deleted, and another of its name is created and stopped. After a restore, `vm recover`
should leave the first guest off, since it was stopped and never started again. But only the name's newest claim is looked at, which is the
other guest's, so it boots. With --control the name is not used again."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from rig.qemu_guests import images
from support.real_guests import Guest
from support.store import restore


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        Guest(site, "db")
        site.run("cluster", "backup", site.dir / "backup")
        site.run("vm", "stop", "db", "--force")
        site.run("vm", "delete", "db")
        if not CONTROL:
            site.create_stopped_guest("db", "host-0")
        restore(site, site.dir / "backup")
        site.await_state("vm", "db", "MISSING")
        site.say("vm", "recover", "db", "--timeout", "1m")
        return site.await_state("vm", "db", "RUNNING", "STOPPED")["state"] == "RUNNING"


finish(main)
