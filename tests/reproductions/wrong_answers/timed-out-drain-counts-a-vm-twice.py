"""A drain's time limit passes while its host's one VM is in a migration that an operator began. That migration goes on, and until it
ends the drain counts the VM both as moving and as blocked, so its parts add up to more than its total.
With --control the migration is the drain's own."""

import sys

from rig.cluster import finish, wait
from rig.migration_probe import Lab

CONTROL = "--control" in sys.argv


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create("db", "host-0", "memory_mib = 4\n[[vms.devices]]\nload_ms = 15000")
        if not CONTROL:
            c.begin(vm)
        name = c.json("drain", "host-0", "--time-limit", "2s", "--no-wait")["name"]
        assert wait(lambda: c.json("drain", "show", name)["state"] != "RUNNING", 40)
        drain = c.json("drain", "show", name)
        counts = {part: drain.get(f"vms_{part}", 0) for part in ("moved", "moving", "blocked")}
        c.say("drain", "show", name)
        print(counts, "of", drain["vms_total"])
        return sum(counts.values()) > drain["vms_total"]


finish(main)
