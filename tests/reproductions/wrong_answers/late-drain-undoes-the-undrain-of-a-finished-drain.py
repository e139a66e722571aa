"""docs/cli.md: "a try that arrives late undoes nothing that was done after the command was given". `baton drain` is held up
on a link that is down, so the operator gives it again over another. That drain finishes. The operator gives the host
back with `baton host undrain --drain`, and moves the VM home. When the link returns, the first command cordons the host
again, and moves the VM away. With --control, the undrain does not name the drain."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        first = c.in_background(*c.via(wire.address), "drain", "host-0", "--timeout", "60s")
        time.sleep(2)
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        c.run("drain", "watch", drain)
        c.run("host", "undrain", "host-0", *(() if CONTROL else ("--drain", drain)))
        c.run("migrate", "db", "--to", "host-0")
        wire.heal()
        print(f"$ baton drain host-0\n{first.communicate(timeout=60)[0][-300:]}-> exit {first.returncode}")
        return c.runners("db") != ["host-0"]


finish(main)
