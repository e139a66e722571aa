"""An easy VM must not be refused. Twelve VMs move to a host, each with a device that takes 10 s to stop and then has 4 MiB to send.
An easy VM from another host may pass every one of those pauses once it has begun. But they begin a second apart, and it waits in line
behind those that have not. It misses its deadline on an idle link, with no fault. With --control there is only one slow VM.
Needs root, for a network namespace of its own."""

import sys
import time

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

SPEC = "memory_mib = 1\n[[vms.devices]]\ncount = 1\ninitial_mib = 0.01\nfinal_kib = {}\nstop_ms = {}"


def main():
    with Lab("--hosts", 3) as c:
        slow_down_path_to(c, "host-1", "400mbit")
        count = 1 if "--control" in sys.argv else 12
        slow = [c.create(f"slow{number}", "host-0", SPEC.format(4096, 10000)) for number in range(count)]
        easy = c.create("easy", "host-2", SPEC.format(1024, 1))
        for vm in slow:
            c.begin(vm, "--to", "host-1", "--pause-budget", "30s")
        time.sleep(1)
        ended = c.await_end(c.begin(easy, "--to", "host-1", "--deadline", "6s"), 20)
        print(outcome(ended))
        return ended.get("state") != "COMPLETED"


in_own_network(main)
