"""The agents of two of the three voters are away, as when their switch fails. A VM runs well on one of the two other hosts.
`baton vm restart --elsewhere` is accepted, and ends its process. The VM is given to another host, which may not start it
while those voters are away, so it stays down until they return. The command should be refused, or the VM should start
again where it was. With --control the VM is restarted without --elsewhere, while the same voters are away."""

import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 4) as site:
        site.run("vm", "create", "web", "--on", "host-3", *SMALL)
        site.run("vm", "write", "web", 1, 11)
        # By then the first three hosts are the voters.
        time.sleep(10)
        for host in ("host-0", "host-1"):
            site.kill(host)
        for host in ("host-0", "host-1"):
            site.await_state("host", host, "UNREACHABLE")
        site.run("vm", "write", "web", 2, 22)

        site.say("vm", "restart", "web", *(() if CONTROL else ("--elsewhere",)), "--no-wait")
        time.sleep(3)
        runs = within(30, lambda: site.listing()["web"][0] == "RUNNING")
        site.say("vm", "list")
        print("its processes:", len(site.vm_processes()))
        return not runs


finish(main)
