"""A migration under way accepts a higher --max-throttle, and ignores it.

Trigger: a guest outwrites its link, and is migrated with --max-throttle 20, which is too little. Once that has shown,
the operator raises it to 99 with `baton migration set`, about 4 s into a deadline of 50 s.

What happens: the guest is never throttled again. The migration fails as `stalled`, and advises more throttling.

What should: a migration under way takes new settings (api.md).

With --control it has 99 from the start.
"""

import sys

from rig.cluster import wait
from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

CONTROL = "--control" in sys.argv

TIMED = True


def main():
    with Lab("--hosts", 2) as lab:
        slow_down_path_to(lab, "host-1", "100mbit")
        vm = lab.create("busy", "host-0", "memory_mib = 16\ndirty_mib_s = 60\nhot_fraction = 0.5")
        lab.begin(vm, "--deadline", "50s", "--max-guest-loss", "40s", "--max-throttle", 99 if CONTROL else 20)
        if not CONTROL:
            assert wait(lambda: lab.log("host-0", "throttling_failed"), 15)
            lab.run("migration", "set", vm, "--max-throttle", 99)
        migration = lab.await_end(vm, 60)
        print(outcome(migration), migration["settings"], sep="\n")
        return migration["state"] != "COMPLETED"


in_own_network(main)
