"""A VM is created after the backup, and migrates. The source's agent is killed at the handover, so a paused copy stays there.
During the restore, the process of the real copy is stopped for a while. Every host is up and has reported, but a process that
does not answer is listed only if its VM has a record. So Baton lists the paused copy alone, and advises adopting it. The operator
checks that every host is up, as the runbook says, and does so. The VM runs twice, and the stale copy is the recorded one.
With --control the VM is created before the backup; the stopped process is then listed, and the adoption is refused."""

import os
import signal
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.allow_holding("host-1")
        if not CONTROL:
            c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        if CONTROL:
            c.backup("backup")

        with c.handover_held("db", to="host-1"):
            os.kill(c.program("host-0")["pid"], signal.SIGKILL)
        assert wait(lambda: c.guest("host-1/run", "db", "write 1 222") == "ok", 20), "it did not arrive"
        assert '"paused"' in c.guest("host-0/run", "db", "stat")

        with c.frozen(c.vm_pid("host-1", "db")):
            c.restore("backup")
            c.start("host-0")
            assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)
            time.sleep(5)
            c.say("host", "list")
            c.say("vm", "list")
            c.say("vm", "adopt", "db", "--on", "host-0")
            time.sleep(2)
        twice = c.runs_twice("db", 5)
        time.sleep(2)
        c.say("vm", "list")
        c.say("vm", "read", "db", 1)
        return twice


finish(main)
