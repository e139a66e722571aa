"""docs/api.md: EndUnrecordedVm is refused once "the record or the copy has changed". After a restore, `baton vm end` of an unrecorded VM is
held up on a link that is down. The operator decides to keep the VM after all, and adopts it. The link returns before the host has confirmed
that, so the first command is accepted too, and the only copy is ended with its confirmed writes. The agent is paused only to widen that moment,
which is otherwise short. With --control, the link returns once the host has confirmed the adoption."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 7)
        c.restore("backup")
        etag = wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)[0]["etag"]
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        end = ("vm", "end", "db", "--on", "host-0", "--etag", etag, "--timeout", "60s")
        first = c.in_background(*c.via(wire.address), *end)
        time.sleep(1)
        with c.frozen(c.program("host-0")["pid"]):
            c.run("vm", "adopt", "db", "--on", "host-0")
            if not CONTROL:
                wire.heal()
                assert wait(lambda: first.poll() is not None or "EndUnrecordedVm" in c.run("audit").stdout, 30)
                time.sleep(1.5)  # The order goes out with a heartbeat.
        if CONTROL:
            assert wait(lambda: c.serves("db", 1, 7), 30)
            wire.heal()
        print(f"$ baton vm end db --on host-0\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        time.sleep(3)
        if wait(lambda: c.serves("db", 1, 7), 10):
            return first.returncode == 0
        c.say("vm", "list")
        c.say("vm", "recover", "db")
        c.say("vm", "read", "db", 1)
        return True


finish(main)
