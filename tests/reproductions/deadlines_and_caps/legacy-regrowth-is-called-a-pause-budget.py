"""A device regrows whenever its VM is about to pause, and one host is legacy. The migration is to try again for half its
deadline, and then fail with `legacy_regrowth` and the advice to upgrade that host. The device takes 50 ms to stop and 50 ms
to run again, so the tries use up the guest's second first. It then fails early with `pause_budget`, and says nothing of the
legacy host or the regrowth. With --control the device stops and resumes at once."""

import sys

from rig.cluster import finish
from rig.migration_probe import Lab, outcome


def main():
    with Lab("--hosts", 2, "--legacy-hosts", 1) as c:
        ms = 0 if "--control" in sys.argv else 50
        device = f"initial_mib = 0.1\nstop_ms = {ms}\nresume_ms = {ms}"
        regrowth = 'mib = 0.1\non = "pause"'
        vm = c.create("db", "host-0", f"memory_mib = 4\n[[vms.devices]]\n{device}\n[[vms.devices.regrow]]\n{regrowth}")
        migration = c.await_end(c.begin(vm, "--deadline", "40s"), 45)
        print(outcome(migration))
        return migration["failure"]["reason"] != "REASON_LEGACY_REGROWTH"


finish(main)
