"""The backup has a host as removed. It has joined again since, and a VM has moved there. After the restore its run
directory is gone, and its agent is refused, since the machine "still has processes of the host". Nothing waits for a
removed host, so `vm recover` is accepted all the same, and the VM runs twice. With --control, the backup has no record
of that host."""

import os

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        refusal = lambda: c.ask("host", "show", "host-3").get("refused_agent")
        runs_in = lambda folder: '"running"' in c.guest(folder, "db", "stat")
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.backup("early")
        c.add_host("host-3")
        c.stop("host-3")
        c.await_host("host-3", "UNREACHABLE")
        assert wait(lambda: c.ask("host", "remove", "host-3"), 20)
        c.backup("late")
        c.wipe("host-3", "data")
        c.start("host-3")
        c.await_host("host-3", "UP")
        c.run("migrate", "db", "--to", "host-3")
        c.run("vm", "write", "db", 7, 42)

        c.stop("host-3")
        os.rename(c.dir + "/host-3/run", c.dir + "/host-3/old")
        c.restore("early" if CONTROL else "late")
        c.start("host-3")
        assert wait(refusal, 60)
        print("refusal:", refusal())
        assert wait(lambda: list(c.hosts().values()).count("UP") == 3, 30)
        c.say("vm", "recover", "db")
        return wait(lambda: runs_in("host-0/run"), 5) and runs_in("host-3/old")


finish(main)
