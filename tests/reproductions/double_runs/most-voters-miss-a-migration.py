"""Three hosts of five are off while a VM migrates between the other two. Then the store comes back on a disk from before the
migration, the source with an empty disk, and the three with theirs. They are a majority, and saw nothing that was lost. So the VM
is started again while the destination's agent is down, and runs twice. The migration must not move it while the three are off,
and the VM must run once at the end. With --control the source keeps its disk, and so shows the rollback."""

import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

OFF = ("host-2", "host-3", "host-4")


def main():
    with Fleet("--hosts", 5) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        for name in ("controller-0", "store-0"):
            c.stop(name)
        for host in OFF:
            c.power_off(host)
        shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        c.start("store-0", "controller-0")
        c.say("migrate", "db", "--to", "host-1", "--deadline", "8s")
        c.run("vm", "write", "db", 1, 222)

        for name in ("host-1", "controller-0", "store-0"):
            c.stop(name)
        c.power_off("host-0")
        if not CONTROL:
            c.wipe("host-0", "data")
        c.mount_store_disk("old")
        c.start("store-0", "controller-0", "host-0", *OFF)
        is_missing = lambda: c.vm_state("db") == "MISSING"
        if not CONTROL and wait(lambda: c.runners("db") or is_missing(), 30) and not c.runners("db"):
            # The old disk lacks the second write.
            assert "lacks confirmed writes" in c.ask("vm", "show", "db")["waiting_for"]
            c.run("vm", "recover", "db")
        assert CONTROL or wait(lambda: c.runners("db"), 30), "it did not resume"
        return c.runs_twice("db", 8 if CONTROL else 30)


finish(main)
