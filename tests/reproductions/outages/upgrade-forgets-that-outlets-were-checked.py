"""Under 0ce8a3db a host's outlet passes its check. The host loses its power just as the other programs are upgraded. Its agent never
restarted, so the check was made in its present run, and the outlet reads off. The new controller says that no device has passed
its check, never fences the host, and its VM stays down. With --control all are upgraded before the outlet is given,
and are only restarted as the host dies."""

import support.cluster
from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.releases import programs_of
from support.upgrade import upgrade

RELEASE = "0ce8a3db"
NEW = support.cluster.PROGRAMS


def upgrade_controller_and(site, *hosts):
    upgrade(site, "controller-0", until="serving")
    for host in hosts:
        upgrade(site, host, until="attached")


def main():
    support.cluster.PROGRAMS = programs_of(RELEASE)
    with Site("--hosts", 3) as site:
        site.add_power_panel("15s")
        support.cluster.PROGRAMS = NEW
        if CONTROL:
            upgrade_controller_and(site, "host-0", "host-1", "host-2")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL, "--timeout", "1m")
        site.give("host-0", site.outlet("host-0"))
        with site.paused("controller-0"):
            site.power_off("host-0")
        upgrade_controller_and(site, "host-1", "host-2")
        site.await_state("host", "host-0", "UNREACHABLE", "FENCED")
        if within(45, lambda: site.json("host", "show", "host-0")["state"] == "FENCED"):
            return False
        site.say("host", "show", "host-0")
        site.say("vm", "list")
        assert site.json("host", "show", "host-0")["power"]["hold"] == "NO_USABLE_DEVICE"
        return True


finish(main)
