"""A host that was taken over reads the id of another host's VM, which any host may. After a real restore it attaches before that
VM's host, lists a copy of the VM with an empty journal, and says that it cannot start it. Baton starts the VM, blank, on an honest
host, beside the real copy, whose writes then wait. No operator says anything. With --control it lists nothing. Needs python3-grpcio."""

import contextlib
import queue
import time

from rig.cluster import finish, pb
from rig.liar import Liar, fixed
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

RECOVER, START_FAILED = 7, 15


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        c.power_off("host-2")
        c.await_host("host-2", "UNREACHABLE")
        record = Liar(c, "host-2").change("db")

        with c.frozen(c.program("host-0")["pid"]):  # It is merely slower than the liar.
            c.restore("backup")
            c.await_host("host-1", "UP")
            liar = Liar(c, "host-2")
            if not CONTROL and 30 in record:
                copy = (
                    pb(f1="db")
                    + fixed(2, record[30])
                    + pb(f3=record[4])
                    + fixed(4, record[38])
                    + pb(f7=b"", f8=record[2], f9=c.state()["id"])
                )
                liar.out.put(pb(f20=pb(f1=copy)))
                time.sleep(0.7)
                with contextlib.suppress(KeyError, queue.Empty):
                    epoch = liar.change("db", f1=RECOVER, f3=record[4])[4]
                    liar.change("db", f1=START_FAILED, f3=epoch, f15="no memory")
        twice = c.runs_twice("db", 8)
        time.sleep(4)
        c.say("vm", "list")
        c.say("vm", "read", "db", 1, "--timeout", "3s")
        return twice


finish(main)
