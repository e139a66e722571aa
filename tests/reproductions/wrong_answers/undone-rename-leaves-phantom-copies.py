"""A host with a VM is renamed, and is given its old name back before any adoption. The VM runs on, and is then deleted. But its process
stays listed as "left running" on the abandoned name, though Baton knows that machine to be host-0. So the VM's name cannot be used again,
and the abandoned name cannot be removed, until it is fenced. With --control the agent is only restarted, twice."""

import signal
import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.cluster import baton


def main():
    with Site("--hosts", 5) as site:
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
        for name in ("host-0" if CONTROL else "renamed", "host-0"):
            site.kill("host-0", signal.SIGTERM)
            site.set_flag("host-0", "--name", name)
            site.set_flag("host-0", "--certs", str(site.dir / f"certs/host-{name}"))
            site.start_only("host-0")
            assert within(30, lambda: any(vm["host"] == name for vm in site.json("vm", "list")))
            time.sleep(5)
        site.run("vm", "delete", "web")
        assert not site.vm_processes()
        phantom = not within(15, lambda: not site.json("vm", "list"))
        site.say("vm", "list")
        site.say("vm", "create", "web", *SMALL)
        return phantom


finish(main)
