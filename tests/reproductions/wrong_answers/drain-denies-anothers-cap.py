"""docs/cli.md: `baton drain show` "names what holds the drain back". A host is drained under a cap, and then again with none, as the runbook advises for
other settings. The first drain's cap holds both back, but the second says that "no cap or declared capacity explains the rate". With --control, the
cap is the host's."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "64MiB")
        cap = ("--cap", "8Mbit/s")
        if CONTROL:
            c.run("host", "set", "host-0", *cap)
        c.run("drain", "host-0", "--no-wait", *(() if CONTROL else cap))
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        assert wait(lambda: "bottleneck" in c.ask("drain", "show", drain), 30)
        time.sleep(8)
        c.say("drain", "show", drain)
        return not c.json("drain", "show", drain)["bottleneck"]["kind"].endswith("_CAP")


finish(main)
