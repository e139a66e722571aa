"""A VM is missing after a restore, and runs nowhere. The operator says so with `baton vm recover`, whose link is down, so that it
repeats the call. Meanwhile a colleague recovers the VM and moves it, and a newer backup is found and restored. The VM's host is
slow to attach. The first command then gets through, its word is taken in a generation in which it was never given, and the VM
runs twice. With --control there is no second restore, and the command is refused."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("older")
        c.run("vm", "write", "db", 1, 111)
        c.backup("newer")
        c.power_off("host-0")
        c.restore("older")
        c.start("host-0")
        c.await_vm("db", "MISSING")
        c.await_host("host-1", "UP")
        assert not c.runners("db")

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        # The line holds up the read of one command. The other has done its reading, so it holds up the write.
        command = (*c.via(wire.address), "vm", "recover", "db", "--timeout", "90s")
        recoveries = [c.in_background(*command, *flags) for flags in ((), c.etag_of("db"))]
        time.sleep(1)
        c.run("vm", "recover", "db")
        c.await_vm("db", "RUNNING")
        c.run("migrate", "db", "--to", "host-1")
        c.run("vm", "write", "db", 1, 222)
        c.stop("host-1")
        if not CONTROL:
            c.restore("newer")
            c.await_vm("db", "MISSING")
            time.sleep(3)
        wire.heal()
        for recover in recoveries:
            print("the first command:", recover.communicate(timeout=30)[0].strip(), "-> exit", recover.returncode)
        assert recoveries[1].returncode != 5, "the write never arrived"
        return c.runs_twice("db", 5)


finish(main)
