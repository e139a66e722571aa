"""A host's agent is stopped for a rename just as a VM is handed over to it. The VM never runs there, so there is no copy to adopt.
It stays paused on its source, in doubt, and its note asks for a fence of the old name, against which the runbook warns.
With --control the agent keeps its name, and the VM resumes."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from rig.qemu_guests import held
from support.cluster import baton


def main():
    with Site("--hosts", 5) as site:
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        with held(site, "web", "host-0", "handover"):
            site.kill("host-1", signal.SIGTERM)
        site.await_state("vm", "web", "IN_DOUBT")
        if not CONTROL:
            baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
            site.set_flag("host-1", "--name", "renamed")
            site.set_flag("host-1", "--certs", str(site.dir / "certs/host-renamed"))
        site.start_only("host-1")
        runs = lambda: site.json("vm", "show", "web")["state"] in ("RUNNING", "MIGRATING")
        if within(20, runs):
            return False
        site.say("vm", "list")
        site.fence("host-1")
        print("it runs after a fence of the old name:", within(20, runs))
        return True


finish(main)
