"""A guest is stopped at the backup, and is never started. Its host dies with the store, and the other host is cordoned.
After the restore and the fence, `vm recover` switches the guest on in its record, so it is listed as down and waits for room,
for as long as there is none. It should be listed as stopped. With --control the other host has room."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import images
from support.store import restore


def main():
    with images() as folder, Site("--hosts", 2, "--images", folder) as site:
        site.create_stopped_guest("db", "host-0")
        if not CONTROL:
            site.run("host", "cordon", "host-1", "--reason", "no room")
        site.run("cluster", "backup", site.dir / "backup")
        site.crash("host-0")
        restore(site, site.dir / "backup")
        site.fence("host-0")
        site.await_state("vm", "db", "MISSING")
        site.say("vm", "recover", "db", "--timeout", "15s")
        stopped = within(10, lambda: site.listing()["db"][0] == "STOPPED")
        site.say("vm", "show", "db")
        site.say("events")
        return not stopped


finish(main)
