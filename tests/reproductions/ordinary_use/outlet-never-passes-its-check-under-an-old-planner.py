"""A cluster of 0ce8a3db has two controllers, and the one that does not plan has been upgraded. Through it, a host is given a sound outlet.
The old planner checks the outlet, and will use it, but the new controller goes on showing it as unchecked, so `fencing devices` waits in vain.
With --control both controllers are upgraded."""

import support.cluster
from rig.cluster import finish
from rig.half_upgraded import NEW, upgrade
from rig.powered_site import CONTROL, Site, within
from support.releases import programs_of

RELEASE = "0ce8a3db"


def main():
    support.cluster.PROGRAMS = programs_of(RELEASE)
    with Site("--hosts", 3, "--controller-count", 2) as site:
        site.add_power_panel("15s")
        support.cluster.PROGRAMS = NEW
        new, old = (("--controllers", each, "--certs", site.operator) for each in site.controllers)
        site.kill("controller-0", 15)
        # Only the planner checks a device, so this shows that the other controller plans.
        site.run(*old, "fencing", "devices", "host-1", site.outlet("host-1"), "--timeout", "1m")
        site.start("controller-0")
        for name in ["controller-0", "controller-1"] if CONTROL else ["controller-0"]:
            upgrade(site, name)
        site.run(*new, "host", "list", "--timeout", "1m")
        with site.background(*new, "fencing", "devices", "host-0", site.outlet("host-0")) as command:
            if within(40, lambda: command.poll() is not None):
                print("exit", command.returncode)
                return False
        site.say(*new, "fencing", "show")
        site.say(*old, "fencing", "show")
        assert site.json(*old, "host", "show", "host-0")["power"]["methods"][0]["checked"]
        return not site.json(*new, "host", "show", "host-0")["power"]["methods"][0]["checked"]


finish(main)
