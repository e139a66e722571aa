"""docs/cli.md: `vm end` is about the VM "as it is when the command is given", and docs/api.md has it refused once a VM
of that name has been deleted. Two copies of a VM run after a restore, and one controller of two is paused. `baton vm
end` of the unrecorded copy is given, and the way to the other is slow. Meanwhile an operator, at that controller,
deletes the recorded copy in order to adopt the unrecorded one, as the runbook says. The first command reads its etag
only then, with no word of its wait, and ends the last copy, with its confirmed write. With --control, it is given the
etag that it would have read at once."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL
from rig.stalling_relay import stalled

TIMED = True


def main():
    with Fleet("--hosts", 3, "--controller-count", 2) as c:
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
        copies = wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)

        paused, sound = c.state()["controllers"]
        to_paused = Wire(paused)  # It only shows when the command has set out.
        to_sound = stalled(sound)
        both = c.via(f"{to_paused.address},{to_sound.address}")
        etag = ("--etag", copies[0]["etag"]) if CONTROL else ()
        with c.frozen(c.program("controller-0")["pid"]):
            ending = c.in_background(*both, "vm", "end", "db", "--on", "host-3", *etag)
            assert wait(lambda: to_paused.sockets, 20)
            began = time.monotonic()
            time.sleep(0.7)
            c.run(*c.via(sound), "vm", "delete", "db", "--no-wait")
            assert time.monotonic() < began + 1.9, "the deletion was too slow to tell"
            to_sound.heal()
            print(f"$ baton vm end db --on host-3\n{ending.communicate(timeout=90)[0]}-> exit {ending.returncode}")
        wait(lambda: c.say("vm", "adopt", "db", "--on", "host-3").returncode in (0, 3), 15)
        kept = wait(lambda: c.serves("db", 1, 7), 10)
        print("db runs on", c.runners("db"))
        return not kept


finish(main)
