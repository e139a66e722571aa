"""As unseen-rollback-starts-an-old-journal, but the store was restored, with no loss, between the disks' snapshots and the write.
The write is marked under the journal's new name, and a start looks only at the mark of the old one. So the VM starts without the
write, and nothing says so. With --control there is no restore."""

import glob
import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        read = lambda: c.guest("host-0/run", "db", "read 1")
        disks = {"host-0": "host-0/data", "controller-0": "controller-0/state", "store-0": "store-0/data"}
        for program, disk in disks.items():
            c.stop(program)
            shutil.copytree(f"{c.dir}/{disk}", f"{c.top}/old-{program}")
        c.start(*disks)
        assert wait(lambda: read() == "ok 111" and c.ask("cluster", "show").get("hosts_awaited") == 0, 30)
        if not CONTROL:
            c.backup("backup")
            c.restore("backup")
        c.await_vm("db", "RUNNING")
        marks = lambda: [open(path).read() for path in glob.glob(c.dir + "/storage/vms/db/journal-*")]
        before = marks()
        c.run("vm", "write", "db", 1, 222)
        assert wait(lambda: marks() != before, 10)
        print(before, marks())

        c.power_off("host-0")
        c.stop("controller-0")
        c.stop("store-0")
        for program, disk in disks.items():
            shutil.rmtree(f"{c.dir}/{disk}")
            shutil.copytree(f"{c.top}/old-{program}", f"{c.dir}/{disk}")
        c.start(*disks)
        assert wait(lambda: read().startswith("ok") or c.vm_state("db") == "MISSING", 60)
        c.say("vm", "show", "db")
        print("confirmed 222, read:", read())
        return read() == "ok 111"


finish(main)
