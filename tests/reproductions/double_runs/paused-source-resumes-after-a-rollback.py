"""A source's agent stalls just after it has given a VM up, and the store's disk is copied then. The VM arrives, and moves on to a
third host. The store comes back on the copy while most hosts are away, and the first destination, which is off, is truly fenced.
The source has seen nothing that was lost, and its run has held the VM. So it resumes its paused copy without a majority, and the
VM runs twice. With --control the store keeps its disk."""

import contextlib
import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        with contextlib.ExitStack() as stalled:
            with c.handover_held("db", "host-1"):
                stalled.enter_context(c.frozen(c.program("host-0")["pid"]))
                for name in ("controller-0", "store-0"):
                    c.stop(name)
                shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
            c.start("store-0", "controller-0")
            assert wait(lambda: c.serves("db", 1, 111), 40), "it did not arrive"
            c.await_host("host-2", "UP")
            c.run("migrate", "db", "--to", "host-2")

            c.power_off("host-1")
            for name in ("host-2", "controller-0", "store-0"):
                c.stop(name)
            if not CONTROL:
                c.mount_store_disk("old")
            c.start("store-0", "controller-0")
        c.await_host("host-1", "UNREACHABLE")
        c.await_host("host-0", "UP")
        c.run("host", "fence", "host-1", "--powered-off", *c.run_of("host-1"))
        return c.runs_twice("db", 6)


finish(main)
