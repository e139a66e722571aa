"""docs/cli.md: `vm delete` is "about the VM as it is when the command is given". A VM is missing after a restore, and the runbook says to recover
it or to delete it. `baton vm delete` is held up on a link that is down. The operator then recovers the VM, and its guest confirms a write. When
the link returns, the first command ends it with its journal. With --control, the link returns first, and the recovery is refused."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.power_off("host-0")
        c.restore("backup")
        c.start("host-0")
        c.await_vm("db", "MISSING")
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        first = c.in_background(*c.via(wire.address), "vm", "delete", "db", *c.etag_of("db"), "--timeout", "60s")
        if CONTROL:
            wire.heal()
            first.wait(60)
        if not wait(lambda: c.ask("vm", "recover", "db"), 15):
            assert CONTROL
            return False
        c.await_vm("db", "RUNNING")
        c.run("vm", "write", "db", 1, 7)
        wire.heal()
        print(f"$ baton vm delete db\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        time.sleep(1)
        print("db runs on", c.runners("db"))
        return not c.serves("db", 1, 7)


finish(main)
