"""Migrating a VM whose device regrows faster than it can make new state kills that VM, on its source, with no fault.

Requests to the device pile up without limit, until the VM's process closes the channel to it, takes it for dead, and exits.
The VM is replayed from its journal, the migration is retried, and that kills it again. It should have been aborted, with the VM
left running. With `--control`, each rule is due once a second and not once a millisecond."""

import sys

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome


def main():
    every = 1000 if "--control" in sys.argv else 1
    with Lab("--hosts", 2) as c:
        rule = f'[[vms.devices.regrow]]\nmib = 1\nevery_ms = {every}\ndriven_by = "device"\n'
        vm = c.create("db", "host-0", "memory_mib = 4\n[[vms.devices]]\nload_ms = 2000\n" + 64 * rule)
        epoch = c.json("vm", "show", vm)["epoch"]
        end = c.await_end(c.begin(vm, "--deadline", "40s"), 70)
        print(outcome(end))
        assert wait(lambda: c.ask("vm", "show", vm).get("started_from"), 20)
        now = c.json("vm", "show", vm)
        restarts = int(now["epoch"]) - int(epoch) - (end["state"] == "COMPLETED")
        print(f"the VM is on {now['host']}, started from {now['started_from']}; it was restarted {restarts} time(s)")
        return restarts > 0


finish(main)
