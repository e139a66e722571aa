"""docs/api.md: a cancelled drain's "hosts stay cordoned until UndrainHosts", and "hold [a cordon] of your own while you work";
docs/limits.md: scripts that share a certificate can lift each other's cordons "unless they name their drain". Script A cancels its drain,
moves the VM by hand, is told that the host is safe to reboot, and starts work under its drain's cordon. Script B, with the same certificate,
drains the same host and then lifts only its own cordon, by name, as the runbook says. A's cordon is gone too, and a new VM lands on the host
that A is rebooting. With --control, B gives a --reason of its own."""

import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "2s")
        a = c.json("drain", "host-0", "--no-wait")["name"]
        c.run("drain", "cancel", a)
        assert wait(lambda: not c.ask("vm", "show", "db")["migration"], 20)
        if c.runners("db") == ["host-0"]:
            c.run("migrate", "db")
        c.run("host", "safe-to-reboot", "host-0", "--wait", "10s")
        cordons = lambda: [cordon["name"] for cordon in c.json("host", "show", "host-0")["cordons"]]
        print(f"A's drain is {a}; host-0 is safe to reboot, with cordons", cordons())

        b = c.json("drain", "host-0", *(("--reason", "firmware") if "--control" in sys.argv else ()))["name"]
        c.say("host", "undrain", "--drain", b)
        c.run("vm", "create", "web", *SMALL)
        print("A has lifted nothing; host-0 has cordons", cordons(), "and web runs on", c.runners("web"))
        return a not in cordons()


finish(main)
