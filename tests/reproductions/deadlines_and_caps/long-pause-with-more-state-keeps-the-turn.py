"""An easy VM must not be refused. One VM's device takes 10 s to stop, which its operator has allowed for, and then has 4 MiB to send,
which takes 85 ms. That is over an eighth of the default budget, so nobody may pass it. A VM from another host misses its deadline on an
idle link, with no fault. With --control the device stops at once. Needs root, for a network namespace of its own."""

import sys
import time

from rig.cluster import wait
from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

CONTROL = "--control" in sys.argv
SPEC = "memory_mib = 4\n[[vms.devices]]\ncount = 1\ninitial_mib = 0.01\nfinal_kib = {}\nstop_ms = {}"


def main():
    with Lab("--hosts", 3) as c:
        slow_down_path_to(c, "host-1", "400mbit")
        slow = c.create("slow", "host-0", SPEC.format(4096, 1 if CONTROL else 10000))
        easy = c.create("easy", "host-2", SPEC.format(1024, 1))
        c.begin(slow, "--to", "host-1", "--pause-budget", "30s")
        assert wait(lambda: "host-0" not in c.runners(slow), 20)
        time.sleep(0.5)
        ended = c.await_end(c.begin(easy, "--to", "host-1", "--deadline", "6s"), 20)
        print(outcome(ended))
        return ended.get("state") != "COMPLETED"


in_own_network(main)
