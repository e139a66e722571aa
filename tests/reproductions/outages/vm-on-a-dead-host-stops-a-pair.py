"""One host of a pair dies, and is given a new VM before that is noticed. From then on no new VM starts on the other host either, even
once the first is being deleted. With --control the dead host is given no VM."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.power_off("host-1")
        if not CONTROL:
            c.run("vm", "create", "lost", "--on", "host-1", *SMALL, "--no-wait")
        c.await_host("host-1", "UNREACHABLE")
        if not CONTROL:
            c.in_background("vm", "delete", "lost", *c.etag_of("lost"))
            c.await_vm("lost", "DELETING")
        c.run("vm", "create", "web", "--on", "host-0", *SMALL, "--no-wait")
        started = wait(lambda: c.runners("web"), 20)
        for command in ("vm list", "cluster show"):
            c.say(*command.split())
        return not started


finish(main)
