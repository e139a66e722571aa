"""docs/cli.md: "a try that arrives late undoes nothing that was done after the command was given". `baton drain` is held up
on a link that is down, so the operator gives it again over another, and then calls it off with `baton host undrain
--drain`. When the link returns, the first command starts a drain, and moves the VM. With --control, the operator calls
it off with `baton drain cancel`."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "6s")
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        first = c.in_background(*c.via(wire.address), "drain", "host-0", "--timeout", "60s")
        time.sleep(2)
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        c.run(*(("drain", "cancel") if CONTROL else ("host", "undrain", "host-0", "--drain")), drain)
        assert wait(lambda: c.vm_state("db") == "RUNNING", 20) and c.runners("db") == ["host-0"]
        wire.heal()
        print(f"$ baton drain host-0\n{first.communicate(timeout=60)[0][-300:]}-> exit {first.returncode}")
        return c.runners("db") != ["host-0"]


finish(main)
