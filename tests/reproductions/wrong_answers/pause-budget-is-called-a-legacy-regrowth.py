"""A VM whose pause cannot fit is said to have failed for `legacy_regrowth`, and to have lost all that it may. It lost nothing.

Trigger: plain use. The source is legacy, and --max-guest-loss (200 ms) is below the pause budget, as a VM's policy
often has it. The device regrows once in precopy, which ends the first attempt with no pause. In the second, the
source finds that the device's final state cannot fit the pause.

What happens: has_legacy_peer_spent_the_allowance compares what is left with the pause budget, so it is true from the
start. The true reason is dropped, and the advice is to upgrade a host, which would not help.

What should: a failure has a true reason and advice (api.md).

With --control the device does not regrow.
"""

import sys

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

REGROW = "" if "--control" in sys.argv else ", regrow = [{ mib = 0.05, first_ms = 300, times = 1 }]"
VM = f"""memory_mib = 16
devices = [{{ count = 1, initial_mib = 0.05, final_kib = 16384{REGROW} }}]"""


def main():
    with Lab("--hosts", 2, "--legacy-hosts", 1) as lab:
        slow_down_path_to(lab, "host-0", "100mbit")
        vm = lab.create("db", "host-1", VM)
        lab.run("vm", "set", vm, "--max-guest-loss", "200ms")
        ended = lab.await_end(lab.begin(vm, "--deadline", "40s"), 60)
        print(outcome(ended), ended["tally"])
        assert ended["state"] == "FAILED"
        return ended["failure"]["reason"] == "REASON_LEGACY_REGROWTH"


in_own_network(main)
