"""After one regrowth beside a legacy peer, a guest whose pause takes 150 ms of its 300 is given up as `stalled`.

Trigger: plain use. A busy guest goes to a legacy host with --max-throttle 0 (20 does the same), and its device regrows
once, as the first pause begins. That pause is undone after a millisecond, and the migration is tried again.

What happens: any undone pause of an earlier attempt makes the source wary, though no prediction was wrong. It then counts
the hot set twice "for as long as a throttle could" remove it, but stops that only for a throttle that is spent, not for
one that is forbidden or has failed. It never pauses again, reports `stalled`, and advises to "allow a pause of 249 ms",
which is less than the budget. A drain would block the VM.

What should: the migration is retried and completes (design.md), and a failure's reason and advice are true (api.md).

With --control the device does not regrow.
"""

import sys

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import OVER, Lab, outcome

REGROW = "" if "--control" in sys.argv else ', regrow = [{ mib = 0.05, on = "pause", times = 1 }]'
VM = f"""memory_mib = 16
dirty_mib_s = 200
hot_fraction = 0.22
devices = [{{ count = 1, initial_mib = 0.05{REGROW} }}]"""

TIMED = True


def main():
    with Lab("--hosts", 2, "--legacy-hosts", 1) as lab:
        slow_down_path_to(lab, "host-1", "200mbit")
        vm = lab.create("db", "host-0", VM)
        ended = lab.await_end(lab.begin(vm, "--deadline", "30s", "--max-throttle", 0), 50)
        print(outcome(ended), ended["tally"])
        assert ended["state"] in OVER
        return ended["state"] == "FAILED"


in_own_network(main)
