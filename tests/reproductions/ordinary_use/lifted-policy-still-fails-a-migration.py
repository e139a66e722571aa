"""A migration fails for a limit that neither it nor its VM has any more.

Trigger: plain use. Two VMs ask for --max-guest-loss 50ms and for notice, and their devices take 100 ms to stop. While
their migrations are queued, an operator clears the limit of one, and gives the other's migration --override-budget
with a pause budget of 2 s. Both are accepted.

What happens: the VM's limit was written into the migration's settings, and stays there. Both fail with `pause_budget`.

What should: "The stricter of the VM's limit and the migration's holds", and --override-budget sets the VM's aside
(rollouts.md).

With --control the limit is cleared, and the override given, as the migrations are started.
"""

import sys

from rig.cluster import finish
from rig.migration_probe import OVER, Lab, outcome

CONTROL = "--control" in sys.argv
VMS = ("cleared", "overridden")
OVERRIDE = ("--pause-budget", "2s", "--override-budget")


def main():
    with Lab("--hosts", 2) as lab:
        for vm in VMS:
            lab.run("vm", "create", vm, "--memory", "4MiB", "--devices", 1, "--stop", "100ms", "--on", "host-0")
        lab.run("vm", "set", *VMS, "--max-guest-loss", "50ms", "--notice", "1h")
        if CONTROL:
            lab.run("vm", "set", "cleared", "--clear", "max-guest-loss")
        lab.begin("cleared", "--pause-budget", "2s")
        lab.begin("overridden", *OVERRIDE * CONTROL)
        lab.run("vm", "set", "cleared", "--clear", "max-guest-loss")
        lab.run("migration", "set", "overridden", *OVERRIDE)
        assert all(lab.migration(vm)["state"] == "QUEUED" for vm in VMS)
        lab.run("vm", "set", *VMS, "--clear", "notice")
        ended = [lab.await_end(vm, 30) for vm in VMS]
        for each in ended:
            print(each["vm"], outcome(each), each["settings"])
            assert each["state"] in OVER
        return any(each["state"] == "FAILED" for each in ended)


finish(main)
