"""A cluster of 0ce8a3db has two controllers, and one has been upgraded. All is sound. Through the new one, `vm restart` of any VM
whose host is attached to the old one is refused, with the false reason that the host, or its shared storage, does not answer.
It should restart the VM, as the release does, or say that a controller must be upgraded. With --control both are upgraded."""

import time

import support.cluster
from rig.cluster import finish
from rig.half_upgraded import NEW, upgrade
from rig.powered_site import CONTROL, SMALL, Site
from support.releases import programs_of

RELEASE = "0ce8a3db"


def restart_through(site, number, vm):
    through = ("--controllers", site.controllers[number], "--certs", site.operator)
    return site.say(*through, "vm", "restart", vm, "--timeout", "30s")


def main():
    support.cluster.PROGRAMS = programs_of(RELEASE)
    with Site("--hosts", 8, "--controller-count", 2) as site:
        support.cluster.PROGRAMS = NEW
        for name in ["controller-0", "controller-1"] if CONTROL else ["controller-1"]:
            upgrade(site, name)
        site.run("vm", "create", "web", "--count", 8, *SMALL, "--timeout", "1m")
        time.sleep(5)
        for vm in site.listing():
            if all("does not answer" in restart_through(site, 1, vm).stderr for _ in range(2)):
                site.run("vm", "write", vm, 1, 2)
                assert restart_through(site, 0, vm).returncode == 0
                return True
        return False


finish(main)
