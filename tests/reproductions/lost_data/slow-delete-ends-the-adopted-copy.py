"""docs/cli.md: `vm delete` is about the VM "as it is when the command is given". Two copies of a VM run after a restore.
`baton vm delete` is given over a link that takes 300 ms each way. Just afterwards a script deletes the recorded copy
over another link, and adopts the other, as the runbook says. The first command looks back from when the controller
answers, and so misses its own first 300 ms. It ends the adopted copy, with its confirmed write. With --control, the
script begins half a second later."""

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
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)

        wire = Wire(c.state()["controllers"][0], delay=0.3)
        first = c.in_background(*c.via(wire.address), "vm", "delete", "db")
        while not wire.sockets:
            assert first.poll() is None
            time.sleep(0.001)
        time.sleep(0.5 if CONTROL else 0)
        c.run("vm", "delete", "db")
        c.run("vm", "adopt", "db", "--on", "host-3")
        print(f"$ baton vm delete db\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        print("db runs on", c.runners("db"))
        return not wait(lambda: c.serves("db", 1, 7), 5)


finish(main)
