"""docs/cli.md: "a try that arrives late undoes nothing that was done after the command was given". `baton drain resume` is held up on a link that is
down. The operator drains the host anew over another, and then cancels that drain, so that the VM stays. When the link returns, the first command
moves the VM. A late `baton drain` would be refused. With --control, the operator cancels the paused drain too."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "4s")
        paused = c.json("drain", "host-0", "--no-wait")["name"]
        assert wait(lambda: c.ask("migration", "list"), 10)
        c.run("drain", "pause", paused)
        c.run("migration", "cancel", "db")
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        first = c.in_background(*c.via(wire.address), "drain", "resume", paused, "--timeout", "60s")
        time.sleep(2)
        c.run("drain", "cancel", c.json("drain", "host-0", "--no-wait")["name"])
        if CONTROL:
            c.run("drain", "cancel", paused)
        c.await_vm("db", "RUNNING")
        wire.heal()
        print(f"$ baton drain resume\n{first.communicate(timeout=60)[0][:200]}\n-> exit {first.returncode}")
        return wait(lambda: c.runners("db") == ["host-1"], 12)


finish(main)
