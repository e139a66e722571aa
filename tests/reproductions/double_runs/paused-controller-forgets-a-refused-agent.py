"""The backup has a host as removed. It has joined again since, and a VM has moved there. After the restore its run
directory is gone, so its agent is refused, and goes on calling. `vm recover` is refused for that reason. The controller
is paused for 6 s, and then accepts the same command before the agent has called again. The VM runs twice. With --store,
the store is paused instead. With --control, nothing is."""

import contextlib
import os
import sys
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
        c.run("vm", "write", "db", 7, 42)

        c.stop("host-3")
        os.rename(c.dir + "/host-3/run", c.dir + "/host-3/old")
        c.restore("backup")
        c.start("host-3")
        assert wait(lambda: c.ask("host", "show", "host-3").get("refused_agent"), 60)
        c.await_vm("db", "MISSING")
        time.sleep(5)
        pid = c.pids("etcd")[0] if "--store" in sys.argv else c.program("controller-0")["pid"]
        for _ in range(5):  # It is a race.
            with contextlib.nullcontext() if CONTROL else c.frozen(pid):
                time.sleep(6)
                recovery = c.in_background("vm", "recover", "db")
                time.sleep(0.3)
            print(recovery.communicate(timeout=60)[0].strip())
            if recovery.returncode == 0:
                break
            time.sleep(2)
        return wait(lambda: runs_in("host-0/run"), 5) and runs_in("host-3/old")


finish(main)
