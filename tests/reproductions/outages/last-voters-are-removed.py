"""Both hosts of a pair are replaced, one after the other: one is drained and switched off, a new host joins, the other is drained
to it and switched off, and both are removed. No removal is refused, yet the two stay the only voters. So no new VM ever starts
on the hosts that are listed, and none moves between them. With --control the first is removed before the second is switched off."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def switch_off(c, host):
    c.run("drain", host)
    c.stop(host)
    c.await_host(host, "UNREACHABLE")


def remove(c, host):
    if c.say("host", "remove", host).returncode != 0:
        c.run("host", "fence", host, "--powered-off", *c.run_of(host))
        c.run("host", "remove", host)
    time.sleep(2)


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        switch_off(c, "host-1")
        c.add_host("host-2")
        if CONTROL:
            remove(c, "host-1")
        switch_off(c, "host-0")
        c.add_host("host-3")
        for host in ("host-0",) if CONTROL else ("host-0", "host-1"):
            remove(c, host)

        c.run("vm", "create", "web", *SMALL, "--no-wait")
        moved = c.say("migrate", "db", "--to", "host-3", "--deadline", "10s")
        started = wait(lambda: c.runners("web"), 10)
        for command in ("host list", "vm list", "cluster show"):
            c.say(*command.split())
        return not started or moved.returncode != 0


finish(main)
