"""A migration that is made an emergency, and whose VM is given the highest priority, still goes last on its link.

Trigger: plain use. Four VMs are on their way from one host, and the last waits for the link. An operator runs
`baton vm set --priority 1000` and `baton migration set --emergency` for it. Both are accepted, and `migration show`
has that priority and the override.

What happens: the attempt keeps the priority with which it was opened, and the source its order. It arrives last.

What should: "The higher goes first ... on its source's link, where the others wait" (rollouts.md).

With --control it has both from its start.
"""

import sys

from rig.cluster import finish, wait
from rig.migration_probe import Lab

CONTROL = "--control" in sys.argv
VMS = [f"vm-{i}" for i in range(4)]
URGENT = VMS[-1]
SETTINGS = ("--deadline", "10m", "--pause-budget", "2s")


def main():
    with Lab("--hosts", 2) as lab:
        lab.run("vm", "create", "vm", "--count", len(VMS), "--on", "host-0", "--memory", "16MiB")
        lab.run("host", "set", "host-0", "--cap", "24Mbit")
        if CONTROL:
            lab.run("vm", "set", URGENT, "--priority", 1000)
        for vm in VMS:
            lab.begin(vm, *SETTINGS, *["--emergency"] * (CONTROL and vm == URGENT))
            assert wait(lambda: lab.migration(vm).get("progress", {}).get("phase") == "PHASE_PRECOPY", 20)
        lab.run("vm", "set", URGENT, "--priority", 1000)
        lab.run("migration", "set", URGENT, *SETTINGS, "--emergency")
        assert wait(lambda: lab.migration(URGENT)["priority"] == 1000, 5)
        assert lab.migration(URGENT)["overrides"]["emergency"]
        assert lab.migration(VMS[1])["state"] == "RUNNING", "the others were too quick"
        ended = [lab.await_end(vm, 60) for vm in VMS]
        assert all(each["state"] == "COMPLETED" for each in ended)
        order = [each["vm"] for each in sorted(ended, key=lambda each: int(each["finished_at"]))]
        print("They arrived in this order:", *order)
        return order[-1] == URGENT


finish(main)
