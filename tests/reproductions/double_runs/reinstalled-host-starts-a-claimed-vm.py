"""A VM leaves a host after the backup, and that host is then taken over. After a real restore it lists a blank copy of the VM,
and the record follows it. The real copy's host reports, so the VM is kept on the liar. The operator fences the liar, installs that
machine afresh and starts it. Its honest agent starts the blank VM beside the real one. With --control the liar lists nothing.
Needs python3-grpcio."""

import contextlib
import queue

from rig.cluster import finish, pb, wait
from rig.liar import Liar, fixed
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def attach(c):
    with contextlib.suppress(queue.Empty):
        return Liar(c, "host-2")


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-2", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        epoch = int(c.json("vm", "show", "db")["epoch"])
        c.run("migrate", "db", "--to", "host-0")
        c.power_off("host-2")
        c.await_host("host-2", "UNREACHABLE")
        record = wait(lambda: attach(c), 30).change("db")

        with c.frozen(c.program("host-0")["pid"]):  # It is merely slower than the liar.
            c.restore("backup")
            c.await_host("host-1", "UP")
            liar = wait(lambda: attach(c), 30)
            copy = pb(f1="db") + fixed(2, record[30]) + pb(f3=epoch) + fixed(4, record[38])
            copy += pb(f7=b"", f8=record[2], f9=c.state()["id"])
            liar.out.put(pb(f20=b"" if CONTROL else pb(f1=copy)))
            c.await_vm("db", "MISSING" if CONTROL else "RUNNING")
        c.await_host("host-0", "UP")
        liar.call.cancel()
        c.await_host("host-2", "UNREACHABLE")
        c.run("host", "fence", "host-2", "--powered-off", *c.run_of("host-2"))
        assert not c.runs_twice("db", 3)
        c.say("vm", "show", "db")

        c.wipe("host-2", "data", "run")
        c.start("host-2")
        c.await_host("host-2", "UP")
        if c.runs_twice("db", 10):
            return True
        c.say("vm", "show", "db")
        if not CONTROL:
            c.run("vm", "adopt", "db", "--on", "host-0")
        return not wait(lambda: c.serves("db", 1, 111), 30) or c.runners("db") != ["host-0"]


finish(main)
