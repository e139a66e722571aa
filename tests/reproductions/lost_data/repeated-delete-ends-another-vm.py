"""A VM was deleted, and its name given to a new one. The store comes up on an old disk, where the old VM is `missing`. As the
runbook says, the operator deletes it again; the command's link is down, so it repeats the call. Meanwhile a colleague mounts the
right disk, as the runbook also says. The command then gets through, and ends the new VM and erases its journal. Nobody asked for
that VM to be deleted. With --control the old disk stays, and the new VM is left alone."""

import shutil
import time

from rig.cluster import alive, finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.copy_store_disk("old")
        c.run("vm", "delete", "db")
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        c.run("vm", "write", "db", 1, 222)
        new_vm = c.vm_pid("host-1", "db")
        c.stop("store-0")
        shutil.copytree(c.dir + "/store-0/data", c.top + "/right")
        c.mount_store_disk("old")
        c.start("store-0")
        c.await_new_records(None)
        c.await_vm("db", "MISSING")
        c.await_host("host-1", "UP")
        time.sleep(1)
        c.say("vm", "list")

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        # The line holds up the read of one command. The other has done its reading, so it holds up the write.
        command = (*c.via(wire.address), "vm", "delete", "db", "--timeout", "60s")
        deletes = [c.in_background(*command, *flags) for flags in ((), c.etag_of("db"))]
        time.sleep(1)
        if not CONTROL:
            on_the_old_disk = c.json("cluster", "show")["restore"]
            c.stop("store-0")
            c.mount_store_disk("right")
            c.start("store-0")
            c.await_new_records(on_the_old_disk)
            assert wait(lambda: c.serves("db", 1, 222), 30)
        wire.heal()
        for delete in deletes:
            print("the command:", delete.communicate(timeout=40)[0].strip(), "-> exit", delete.returncode)
        assert deletes[1].returncode != 5, "the write never arrived"
        time.sleep(2)
        c.say("vm", "list")
        print("the new VM is alive:", alive(new_vm))
        return not alive(new_vm)


finish(main)
