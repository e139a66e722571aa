"""docs/api.md: AdoptVm is refused once "the record or the copy has changed". After a restore, `baton vm adopt` of an unrecorded VM is held
up on a link that is down, so the operator gives it again over another, while its host's agent is stopped. The operator later deletes the VM.
When the link returns, the first command is accepted, the deletion is withdrawn, and the VM runs on. With --control, the link returns before
the deletion."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.restore("backup")
        etag = wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)[0]["etag"]
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)
        c.stop("host-0")

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        adopt = ("vm", "adopt", "db", "--on", "host-0")
        first = c.in_background(*c.via(wire.address), *adopt, "--etag", etag, "--timeout", "60s")
        time.sleep(1)
        c.run(*adopt)
        if CONTROL:
            wire.heal()
            first.wait(60)
        assert c.say("vm", "delete", "db", "--no-wait").returncode == 0
        wire.heal()
        print(f"$ baton vm adopt db --on host-0\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        c.start("host-0")
        gone = wait(lambda: not c.runners("db"), 15)
        c.say("vm", "list")
        return not gone


finish(main)
