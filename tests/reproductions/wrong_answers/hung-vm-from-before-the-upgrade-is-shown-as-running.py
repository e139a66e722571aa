"""A simulated VM that began under an earlier release runs on through the upgrade, and then hangs. It is listed as running and not counted as down, and a dry run
passes it. With --control it was restarted after the upgrade. --0.2.0 starts from that release instead of 0.1.0."""

import os
import signal
import sys

import support.cluster
from rig.cluster import finish
from rig.half_upgraded import NEW, upgrade
from rig.powered_site import CONTROL, SMALL, Site, within
from support.releases import programs_of
from support.store import await_serving

RELEASE = "dec5fe2"
OLDEST = "--0.2.0" not in sys.argv


def main():
    support.cluster.PROGRAMS = programs_of(RELEASE if OLDEST else "0ce8a3db")
    with Site("--hosts", 2) as site:
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        support.cluster.PROGRAMS = NEW
        if OLDEST:
            (site.dir / "storage").mkdir()
            site.run(
                "storage", "create", site.dir / "storage", "--cluster-id", site.flag("controller-0", "--cluster-id")
            )
        upgrade(site, "store-0")
        await_serving(site, "store-0")
        upgrade(site, "controller-0", *(("--state-dir", site.dir / "controller-0/state") if OLDEST else ()))
        for host in ("host-0", "host-1"):
            upgrade(site, host, *(("--storage-dir", site.dir / "storage") if OLDEST else ()))
        site.run("vm", "write", "web", 1, 1, "--timeout", "1m")
        site.await_state("vm", "web", "RUNNING")
        if CONTROL:
            site.run("vm", "restart", "web")
        (process,) = site.vm_processes("host-0")
        os.kill(process, signal.SIGSTOP)
        is_counted = within(40, lambda: site.json("cluster", "show")["vms_down"] == 1)
        site.say("vm", "list")
        site.say("drain", "host-0", "--dry-run")
        return not is_counted


finish(main)
