"""Two copies of a VM run after a restore, and the operator wants the unrecorded one. The runbook says to delete the recorded one first,
and then adopt the other. The first `baton vm delete` is held up on a link that is down, so the operator gives it again over another,
and adopts the copy. When the link returns, the first command's etag is taken for the adopted copy's, which is ended with its confirmed
writes. With --control, the link returns before the adoption."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.add_host("host-3")
        c.run("migrate", "db", "--to", "host-3")
        c.run("vm", "write", "db", 1, 7)
        c.stop("host-3")
        c.unclaim("db")
        c.restore("backup")
        c.await_vm("db", "MISSING")
        assert wait(lambda: c.ask("vm", "recover", "db"), 30)
        c.await_vm("db", "RUNNING")
        c.start("host-3")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)
        c.say("vm", "adopt", "db", "--on", "host-3")

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        first = c.in_background(*c.via(wire.address), "vm", "delete", "db", *c.etag_of("db"), "--timeout", "60s")
        c.run("vm", "delete", "db")
        if CONTROL:
            wire.heal()
            first.wait(60)
        c.run("vm", "adopt", "db", "--on", "host-3")
        assert wait(lambda: c.serves("db", 1, 7), 30)
        wire.heal()
        print(f"$ baton vm delete db\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        print("db runs on", c.runners("db"))
        return not c.serves("db", 1, 7)


finish(main)
