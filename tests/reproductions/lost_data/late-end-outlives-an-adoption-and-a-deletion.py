"""docs/api.md: EndUnrecordedVm is refused once "the record or the copy has changed". After a restore, two hosts hold an unrecorded VM named `db`.
`baton vm end` of one is held up on a link that is down. The operator adopts the other, finds that it is the wrong one, and deletes it, as Baton
advises, in order to adopt the first. With no record of that name, the etag is again what it was. The link returns, and the first command ends the
only copy with its confirmed writes. With --control, the link returns before the deletion, and the command is refused."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 7)
        c.stop("host-0")
        c.unclaim("db")
        c.restore("backup")
        assert wait(lambda: c.ask("vm", "create", "db", "--on", "host-1", "--name-is-new", *SMALL), 30)
        c.restore("backup")
        c.start("host-0")
        listed = lambda: {copy["host"]: copy["etag"] for copy in c.ask("vm", "list", "--state", "unrecorded")}
        assert wait(lambda: len(listed()) == 2 and set(c.hosts().values()) == {"UP"}, 30)

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        end = ("vm", "end", "db", "--on", "host-0", "--etag", listed()["host-0"], "--timeout", "60s")
        first = c.in_background(*c.via(wire.address), *end)
        time.sleep(1)
        c.run("vm", "adopt", "db", "--on", "host-1")
        c.await_vm("db", "RUNNING")
        c.say("vm", "list")
        if CONTROL:
            wire.heal()
            first.wait(60)
        c.run("vm", "delete", "db")
        wire.heal()
        print(f"$ baton vm end db --on host-0\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        c.say("vm", "adopt", "db", "--on", "host-0")
        return not wait(lambda: c.serves("db", 1, 7), 10)


finish(main)
