"""docs/cli.md: "a try that arrives late undoes nothing that was done after the command was given". `baton drain --cap` is held up on a link that is
down, so the operator gives it again over another, and later lifts that cap. When the link returns, the first command starts a second drain, whose
cap holds the first one back. With --control, the link stays down."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--count", 2, "--on", "host-0", "--memory", "64MiB", "--devices", 1, "--load", "3s")
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        start = ("drain", "host-0", "--cap", "8Mbit/s", "--parallel", 1, "--no-wait")
        first = c.in_background(*c.via(wire.address), *start, "--timeout", "60s")
        time.sleep(2)
        drain = c.json(*start)["name"]
        c.run("drain", "set", drain, "--cap", 0)
        if not CONTROL:
            wire.heal()
            print(f"$ baton drain host-0 --cap 8Mbit/s\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        finished = wait(lambda: c.ask("drain", "show", drain).get("state") == "FINISHED", 25)
        c.say("drain", "show", drain)
        return not finished


finish(main)
