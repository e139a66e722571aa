"""Two copies of a VM run after a restore. `baton vm delete` of the recorded one is held up on a link that is down. The
operator keeps that copy after all, and ends the other. When the link returns, the first command ends the only copy that
is left. With --control, the link stays down."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.add_host("host-3")
        c.run("migrate", "db", "--to", "host-3")
        c.stop("host-3")
        c.unclaim("db")
        c.restore("backup")
        c.await_vm("db", "MISSING")
        assert wait(lambda: c.ask("vm", "recover", "db"), 30)
        c.await_vm("db", "RUNNING")
        c.run("vm", "write", "db", 1, 7)
        c.start("host-3")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        first = c.in_background(*c.via(wire.address), "vm", "delete", "db", *c.etag_of("db"))
        time.sleep(1)
        c.run("vm", "end", "db", "--on", "host-3")
        if not CONTROL:
            wire.heal()
        print(f"$ baton vm delete db\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        return not wait(lambda: c.serves("db", 1, 7), 5)


finish(main)
