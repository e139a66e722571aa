"""As paused-controller-forgets-a-refused-agent, but the controller is paused many times, for little over a second each. It hangs up on every
agent for a moment after each pause, yet counts all of that time as time in which hosts could call. So it forgets the refused agent, which calls
throughout, and accepts `vm recover`. The VM runs twice. With --control, it is not paused."""

import contextlib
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
        c.run("vm", "write", "db", 7, 42)

        c.stop("host-3")
        os.rename(c.dir + "/host-3/run", c.dir + "/host-3/old")
        c.restore("backup")
        c.start("host-3")
        assert wait(lambda: c.ask("host", "show", "host-3").get("refused_agent"), 60)
        c.await_vm("db", "MISSING")
        time.sleep(8)
        etag, recoveries = c.etag_of("db"), []
        for _ in range(15):
            with contextlib.nullcontext() if CONTROL else c.frozen(c.program("controller-0")["pid"]):
                recoveries.append(c.in_background("vm", "recover", "db", *etag))
                time.sleep(1.15)
            time.sleep(0.12)
        print("exit statuses:", [recovery.wait(60) for recovery in recoveries])
        return wait(lambda: runs_in("host-0/run"), 5) and runs_in("host-3/old")


finish(main)
