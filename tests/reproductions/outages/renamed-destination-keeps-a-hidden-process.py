"""A host's agent is killed as a real guest is handed over to it, and comes back under a new name. The old name is fenced, as the runbook says,
and the guest runs on its source. The destination's baton-qemu waits to say that it never ran the guest, and is neither listed nor ended.
With --control the agent keeps its name."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import held, images
from support.cluster import baton


def main():
    with images() as folder, Site("--hosts", 3, "--images", folder) as site:
        site.create_stopped_guest("db", "host-0")
        site.run("vm", "start", "db", "--timeout", "1m")
        with held(site, "db", "host-0", "handover"):
            site.kill("host-1")
        if not CONTROL:
            baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
            site.set_flag("host-1", "--name", "renamed")
            site.set_flag("host-1", "--certs", str(site.dir / "certs/host-renamed"))
        site.start_only("host-1")
        runs = lambda: site.json("vm", "show", "db")["state"] in ("RUNNING", "MIGRATING")
        if not CONTROL:
            site.await_state("host", "host-1", "UNREACHABLE")
            site.fence("host-1")
        assert within(40, runs)
        alone = within(30, lambda: sum(c[0].endswith("baton-qemu") for c in site.processes().values()) == 1)
        site.say("vm", "list")
        site.say("events")
        return not alone


finish(main)
