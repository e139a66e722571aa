"""The runbook: after `vm recover`, a stopped guest is "listed as `stopped`, and `baton vm start` boots it". But `vm recover` returns
while the record has the guest switched on, so it prints "starting", and `vm start` is refused until the host has read the storage.
Here the agent is paused across the two commands. With --control the start waits for the host's report."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from rig.qemu_guests import images
from support.store import restore


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        site.create_stopped_guest("db", "host-0")
        site.run("cluster", "backup", site.dir / "backup")
        restore(site, site.dir / "backup")
        site.await_state("vm", "db", "MISSING")
        start = lambda: site.say("vm", "start", "db", "--no-wait").returncode != 0
        with site.paused("host-0"):
            assert site.say("vm", "recover", "db", "--timeout", "1m").returncode == 0
            if not CONTROL:
                return start()
        site.await_state("vm", "db", "STOPPED")
        return start()


finish(main)
