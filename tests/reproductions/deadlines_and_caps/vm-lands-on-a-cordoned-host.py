"""docs/promises.md: a VM may land on a host after it was cordoned only if its attempt "has no time to start again"; src/control/README.md: the
planner withdraws it "if under a tenth of the deadline has gone or over a minute is left". A host is cordoned for failing memory while two
VMs are on their way to it, each with ten minutes of its deadline left. Both land there several seconds later, and stay: one because its
migration named the destination, the other because it is waiting for a device to load. With --control, there is one VM, which is still
being copied, and whose destination the service chose."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        control = "--control" in sys.argv
        c.run("vm", "create", "copying", "--on", "host-0", "--memory", "512MiB")
        vms = ["copying"]
        if not control:
            c.run("vm", "create", "loading", "--on", "host-0", *SMALL, "--devices", 1, "--load", "12s")
            c.run("migrate", "loading", "--deadline", "10m", "--no-wait")
            vms.append("loading")
            time.sleep(1)
        c.run("host", "set", "host-0", "--cap", "30Mbit/s")
        time.sleep(1.5)
        c.run("migrate", "copying", *(() if control else ("--to", "host-1")), "--deadline", "10m", "--no-wait")
        states = lambda: {c.ask("migration", "show", vm).get("state") for vm in vms}
        assert wait(lambda: states() == {"RUNNING"}, 5)
        c.say("host", "cordon", "host-1", "--reason", "failing memory")
        time.sleep(3)
        assert all(c.runners(vm) == ["host-0"] for vm in vms), "a VM was too close to its switchover"
        c.run("host", "set", "host-0", "--cap", "0")
        assert wait(lambda: states() <= {"COMPLETED", "FAILED"}, 40)
        c.say("migration", "list")
        landed = [vm for vm in vms if c.runners(vm) == ["host-1"]]
        print("landed on the cordoned host:", landed)
        return landed


finish(main)
