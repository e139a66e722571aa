"""A host is renamed as the runbook says, and a VM's process dies before it is adopted. The VM stays down on the old name: it cannot
be adopted, recovered or migrated, and the runbook forbids the fence while that name has VMs.
With --control it dies after the adoption."""

import os
import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.cluster import baton


def main():
    with Site() as site:
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
        site.kill("host-0", signal.SIGTERM)
        site.set_flag("host-0", "--name", "renamed")
        site.set_flag("host-0", "--certs", str(site.dir / "certs/host-renamed"))
        site.start_only("host-0")
        site.await_state("host", "host-0", "UNREACHABLE")
        assert within(60, lambda: site.listing()["web"] == ("UNRECORDED", "renamed"))
        if CONTROL:
            site.run("vm", "adopt", "web", "--on", "renamed")
            site.await_state("vm", "web", "RUNNING")
        (process,) = site.vm_processes("host-0")
        os.kill(process, signal.SIGKILL)
        if not CONTROL:
            assert within(60, lambda: site.listing()["web"][0] != "UNRECORDED")
            site.say("vm", "adopt", "web", "--on", "renamed")
            site.say("vm", "recover", "web")
            site.say("migrate", "web", "--to", "renamed", "--no-wait")
        runs = within(20, lambda: site.vm_processes() - {process})
        site.say("vm", "list")
        return not runs


finish(main)
