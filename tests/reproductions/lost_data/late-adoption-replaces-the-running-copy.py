"""docs/api.md: AdoptVm is refused once "the record or the copy has changed". Two copies of a VM run after a restore, and the recorded one's agent
is away. `baton vm adopt` of the other is held up on a link that is down. That agent returns, so the operator keeps its copy. The guest confirms a
write, and the VM is migrated. When the link returns, its new host's agent is away. The first command is accepted, and the guest then reads the
value from before the write. With --control, the link returns while that agent is up."""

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
        c.run("vm", "write", "db", 1, 7)
        c.stop("host-3")
        c.unclaim("db")
        c.restore("backup")
        c.await_vm("db", "MISSING")
        assert wait(lambda: c.ask("vm", "recover", "db"), 30)
        c.await_vm("db", "RUNNING")
        c.start("host-3")
        etag = wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)[0]["etag"]
        c.stop("host-0")
        c.await_host("host-0", "UNREACHABLE")

        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        adopt = ("vm", "adopt", "db", "--on", "host-3", "--etag", etag, "--timeout", "90s")
        first = c.in_background(*c.via(wire.address), *adopt)
        c.start("host-0")
        c.await_vm("db", "RUNNING")
        c.run("vm", "write", "db", 1, 8)
        c.run("migrate", "db", "--to", "host-1")
        if not CONTROL:
            c.stop("host-1")
            c.await_host("host-1", "UNREACHABLE")
        wire.heal()
        print(f"$ baton vm adopt db --on host-3\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        if not CONTROL:
            c.start("host-1")
        time.sleep(4)
        c.say("vm", "list")
        value = c.run("vm", "read", "db", 1).stdout.strip()
        print("the slot has", value)
        return value != "8"


finish(main)
