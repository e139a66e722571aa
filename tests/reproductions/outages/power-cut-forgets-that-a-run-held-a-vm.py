"""After a restore one host stays away. Another's agent restarts with an empty --data-dir, and takes over its running VM. Later the site
loses power, and that host is back before the others. It reports the VM as stopped, which erases the only sign that its last run held it.
So this plain reboot counts as a fresh installation, and the VM stays down until the absent host is fenced.
With --control the agent keeps its --data-dir."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        serves = lambda: c.serves("db", 1, 111)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        c.power_off("host-2")
        c.restore("backup")
        assert wait(serves, 30), "it was not found after the restore"

        before = c.run_of("host-0")
        c.stop("host-0")
        if not CONTROL:
            c.wipe("host-0", "data")
        c.start("host-0")
        assert wait(lambda: c.run_of("host-0") != before and serves() and c.kept_by("host-0"), 30)

        for host in ("host-0", "host-1"):
            c.power_off(host)
        for name in ("controller-0", "store-0"):
            c.stop(name)
        c.start("store-0", "controller-0", "host-0")
        assert wait(lambda: "a majority of hosts" in c.ask("vm", "show", "db").get("waiting_for", ""), 30)
        time.sleep(5)
        c.start("host-1")
        resumed = wait(serves, 30)
        c.say("vm", "show", "db")
        return not resumed


finish(main)
