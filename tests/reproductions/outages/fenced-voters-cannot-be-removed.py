"""Two hosts of three die and are fenced. The last has room for some of their VMs, and those are given to it, but wait for a
majority of the voters. Baton and the runbook's "Hosts are awaited" say to remove the voters that are gone. That is refused,
since the VMs for which there is no room are still recorded on them, and the refusal advises the fence that was just
given. So not even the VMs that have room resume. With --control the last host has room for all."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

DEAD = ("host-1", "host-2")


def main():
    with Fleet("--hosts", 3, "--slots", 8 if CONTROL else 3) as c:
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        for host in DEAD:
            c.run("vm", "create", "of-" + host, "--count", 3, "--on", host, *SMALL)
        for host in DEAD:
            c.power_off(host)
        for host in DEAD:
            c.run("host", "fence", host, "--powered-off", *c.run_of(host))
        on_survivor = lambda: c.json("vm", "list", "--host", "host-0")
        assert wait(lambda: len(on_survivor()) == (7 if CONTROL else 3), 20)

        for host in DEAD:
            c.say("host", "remove", host)
        resumed = wait(lambda: all(vm["state"] == "RUNNING" for vm in on_survivor()), 20)
        c.say("vm", "list")
        return not resumed


finish(main)
