"""An agent restarts some time after the last API call, and the store is backed up and restored. Another agent restarts, and the store
is backed up and restored again. `baton events` now lists the later event before the earlier one.
With --control the second restore is left out."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site
from support.store import restore


def main():
    with Site() as site:

        def restart(host):
            site.restart(host)
            site.await_state("host", host, "UP")
            return site.json("events", "--host", host, "--kind", "host_started")[-1]["detail"]

        def back_up_and_restore(name):
            site.run("cluster", "backup", site.dir / name)
            restore(site, site.dir / name)
            site.await_state("vm", "web", "RUNNING")

        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        for value in range(600):
            assert site.ask_guest("host-0", "web", f"write 1 {value}") == "ok"
        earlier = restart("host-1")
        back_up_and_restore("first")
        later = restart("host-2")
        if not CONTROL:
            back_up_and_restore("second")
        site.say("events")
        details = [event["detail"] for event in site.json("events", "--kind", "host_started")]
        return details.index(later) < details.index(earlier)


finish(main)
