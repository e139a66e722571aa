"""A guest confirms a write, and the site loses power. The store and the only host come back on snapshots of their disks
from before that write, so nobody can show the rollback. The VM starts without the write, and nothing says so. It should wait until an
operator accepts the loss. With --control the store keeps its disk."""

import contextlib
import glob
import shutil
import sys

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL
from support.store import mounted

STORAGE_IS_AWAY = "--storage-is-away" in sys.argv


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.stop("host-0")
        shutil.copytree(c.dir + "/host-0/data", c.top + "/old-host")
        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 30)
        marks = lambda: [open(path).read() for path in glob.glob(c.dir + "/storage/vms/db/journal-*")]
        folder = c.dir + "/storage/vms/db"
        # From before the copy, or the mark of a checkpoint could show the rollback.
        with mounted(folder, "--bind", "-o", "ro", folder) if STORAGE_IS_AWAY else contextlib.nullcontext():
            c.copy_store_disk("old")
            before = wait(marks, 10) or []
            # With the storage away the write may wait. It may then be lost, but it may not be confirmed.
            is_confirmed = c.guest("host-0/run", "db", "write 1 222", timeout=10) == "ok"
            assert is_confirmed or STORAGE_IS_AWAY
            wait(lambda: marks() != before, 10)
            c.power_off("host-0")

        c.stop("controller-0")
        c.stop("store-0")
        c.wipe("host-0", "data")
        shutil.copytree(c.top + "/old-host", c.dir + "/host-0/data")
        if not CONTROL:
            c.mount_store_disk("old")
        c.start("store-0", "controller-0", "host-0")
        read = lambda: c.guest("host-0/run", "db", "read 1")
        assert wait(lambda: read().startswith("ok") or c.vm_state("db") == "MISSING", 60)
        c.say("vm", "show", "db")
        if read().startswith("ok"):
            print("222 was confirmed:", is_confirmed, "; read:", read())
            return read() not in (["ok 222"] if is_confirmed or CONTROL else ["ok 111", "ok 222"])
        assert "lacks confirmed writes" in c.ask("vm", "show", "db")["waiting_for"]
        c.run("vm", "recover", "db")
        assert wait(lambda: c.serves("db", 1, 111), 30), "it does not start once the loss is accepted"
        return False


finish(main)
