"""The backup has a host as removed. It has joined again since, and a VM has moved there. After the restore its run
directory is gone, so its agent is refused, and goes on calling. `vm recover` is refused for that reason. The controller
restarts, and accepts the same command before the agent has called again. The VM runs twice. With --control, the
controller is left alone."""

import os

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
        c.run("vm", "write", "db", 7, 42)

        c.stop("host-3")
        os.rename(c.dir + "/host-3/run", c.dir + "/host-3/old")
        c.restore("backup")
        c.start("host-3")
        assert wait(lambda: c.ask("host", "show", "host-3").get("refused_agent"), 60)
        c.await_vm("db", "MISSING")
        for restarts in range(1, 11):  # It is a race.
            if not CONTROL:
                c.restart("controller-0")
            if wait(lambda: c.ask("vm", "recover", "db"), 2):
                print("accepted at try", restarts)
                break
        return wait(lambda: runs_in("host-0/run"), 5) and runs_in("host-3/old")


finish(main)
