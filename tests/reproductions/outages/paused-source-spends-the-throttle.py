"""The source host (agent and VM) stands still for 0.6 s, from the first moment of a throttle. The migration fails as `stalled`, and blames the guest.

The time counts as throttling, so none is left. It is the same if only the agent is stopped.
What should: `pause` of the source in precopy is "Frozen with its host; resumed" (promises.md). With --control nothing is stopped."""

import sys
import time

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import OVER, Lab, outcome

VM = "memory_mib = 16\ndirty_mib_s = 150\nhot_fraction = 0.55"
CONTROL = "--control" in sys.argv

TIMED = True


def main():
    with Lab("--hosts", 2) as lab:
        slow_down_path_to(lab, "host-1", "200mbit")
        vm = lab.create("db", "host-0", VM)
        host = [lab.program("host-0")["pid"], lab.vm_pid("host-0", vm)]
        name = lab.begin(vm, "--deadline", "20s")
        give_up = time.monotonic() + 15
        while not lab.log("host-0", '"throttled"'):
            assert time.monotonic() < give_up, "it needed no throttle"
            time.sleep(0.005)
        if not CONTROL:
            for pid in host:
                lab.freeze(pid)
            time.sleep(0.6)
            for pid in host:
                lab.thaw(pid)
        ended = lab.await_end(name, 40)
        print("RES", outcome(ended), ended["tally"].get("guest_lost_us"))
        assert ended["state"] in OVER
        return ended["state"] == "FAILED"


in_own_network(main)
