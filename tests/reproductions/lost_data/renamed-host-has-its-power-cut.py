"""A host that has an outlet and a running VM is renamed as the runbook says: a new name and certificate, the same --run-dir.
There is no fault. The beat of the old name stops, since baton-beat follows the new agent's orders. After the wait Baton cuts
the power of the machine, on which the guest runs and an agent is up. It should leave the power on.
With --control the agent is stopped for as long, and not started under the new name."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.cluster import baton


def main():
    with Site("--hosts", 4) as site:
        site.add_power_panel("10s")
        site.give("host-3", site.outlet("host-3"))
        site.run("vm", "create", "web", "--on", "host-3", *SMALL)
        baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
        site.kill("host-3", signal.SIGTERM)
        if not CONTROL:
            site.set_flag("host-3", "--name", "renamed")
            site.set_flag("host-3", "--certs", str(site.dir / "certs/host-renamed"))
            site.start_only("host-3")
            site.await_state("host", "renamed", "UP")
        site.await_state("host", "host-3", "UNREACHABLE")
        site.say("vm", "list")
        assert site.vm_processes("host-3") or site.cuts, "the guest has ended by itself"

        within(30, lambda: site.cuts)
        print("cuts, with the number of running VMs:", site.cuts)
        site.say("events", "--failures")
        return any(running for _, running in site.cuts)


finish(main)
