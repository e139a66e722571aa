"""`vm end` of a copy that has been adopted is refused, although the copy stays listed as unrecorded until its host has heard. That host's agent is away,
and a controller restarts. A script that ends whatever is still unrecorded is then no longer refused, and the adopted copy is ended with its
confirmed writes. With --control, the controller does not restart."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 7)
        c.restore("backup")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded") and set(c.hosts().values()) == {"UP"}, 30)
        c.stop("host-0")
        c.run("vm", "adopt", "db", "--on", "host-0")
        if not CONTROL:
            c.restart("controller-0")
        c.await_host("host-0", "UNREACHABLE")
        c.say("vm", "list")
        for copy in c.json("vm", "list", "--state", "unrecorded"):
            c.say("vm", "end", copy["name"], "--on", copy["host"])
        c.start("host-0")
        time.sleep(4)
        if wait(lambda: c.serves("db", 1, 7), 10):
            return False
        c.say("vm", "list")
        c.say("vm", "recover", "db")
        c.say("vm", "read", "db", 1)
        return True


finish(main)
