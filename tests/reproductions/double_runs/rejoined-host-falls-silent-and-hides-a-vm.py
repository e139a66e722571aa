"""The backup has a host as removed. It has joined again since, and a VM has moved there. After the restore its agent is
refused, which holds up recoveries. But once that agent has been stopped, nothing waits for the host. `vm recover` is
accepted, and the VM runs twice. With --control, the agent goes on calling."""

import os
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        runs_in = lambda folder: '"running"' in c.guest(folder, "db", "stat")
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.add_host("host-3")
        c.stop("host-3")
        assert wait(lambda: c.ask("host", "remove", "host-3"), 30)
        c.backup("backup")
        c.wipe("host-3", "data")
        c.start("host-3")
        c.await_host("host-3", "UP")
        c.run("migrate", "db", "--to", "host-3")

        c.stop("host-3")
        os.rename(c.dir + "/host-3/run", c.dir + "/host-3/old")
        c.restore("backup")
        c.start("host-3")
        assert wait(lambda: c.ask("host", "show", "host-3").get("refused_agent"), 60)
        c.await_vm("db", "MISSING")
        if not CONTROL:
            c.stop("host-3")
            assert wait(lambda: not c.json("host", "show", "host-3").get("refused_agent"), 60)
        time.sleep(8)
        c.say("vm", "recover", "db")
        return wait(lambda: runs_in("host-0/run"), 10) and runs_in("host-3/old")


finish(main)
