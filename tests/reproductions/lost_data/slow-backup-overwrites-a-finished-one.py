"""A backup is paused while it writes, as on a slow disk. Its file does not exist yet, so the operator gives the command again,
and that one is confirmed. Both have opened FILE.partial, which is now FILE. The first then goes on, and writes over the
confirmed backup, which is damaged or goes back to the earlier moment. With --control, the first has a name of its own."""

import glob
import os

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL
from rig.store_members import Stores


class Site(Fleet, Stores):
    pass


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.run("vm", "set", "db", "--priority", 1)
        for i in range(400):  # So that the file takes a moment to write.
            put = pb(f1=b"/ballast/%d" % i, f2=os.urandom(100 << 10))
            assert wait(lambda: c.store_call(c.flag("controller-0", "--store"), "KV/Put", put, timeout=30), 60)
        backup = c.top + "/monday"
        first = c.top + "/other" if CONTROL else backup
        slow = c.in_background("cluster", "backup", first)
        while not glob.glob(first + "*partial*"):
            assert slow.poll() is None, "the first backup was not caught"
        with c.frozen(slow.pid):
            assert not os.path.exists(first), "the first backup was caught too late"
            c.run("vm", "set", "db", "--priority", 2, "--timeout", "30s")
            if c.say("cluster", "backup", backup).returncode != 0:
                return False
            confirmed = open(backup, "rb").read()
        print("the first exits with", slow.wait())
        print("the confirmed backup is unchanged:", open(backup, "rb").read() == confirmed)

        c.power_off("host-0")
        c.wipe("host-0", "run", "data")
        try:
            c.restore("monday")
        except RuntimeError as error:
            print(error)
            assert "damaged" in str(error)
            return True
        c.start("host-0")
        assert wait(lambda: c.ask("vm", "recover", "db"), 60)
        c.await_vm("db", "RUNNING")
        priority = c.json("vm", "show", "db")["policy"]["priority"]
        print("the priority was 2 before the confirmed backup began, and is", priority)
        return priority != 2


finish(main)
