"""The store comes back on a disk from when the cluster had one host. Four have joined since, and all four hold proof of the lost
records. But the majority is counted over the old disk's hosts, and that one host has come back with an empty disk. It attaches
first, and starts the VM that it once had. The VM runs twice, and the stale copy confirms writes. No operator says anything.
With --control that host keeps its disk."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

LATER = [f"host-{i}" for i in range(1, 5)]


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.copy_store_disk("old")
        for host in LATER:
            c.add_host(host)
        c.run("migrate", "db", "--to", "host-1")
        c.run("vm", "write", "db", 1, 222)
        time.sleep(2)

        for name in (*LATER, "controller-0", "store-0"):
            c.stop(name)
        c.power_off("host-0")
        if not CONTROL:
            c.wipe("host-0", "data")
        c.mount_store_disk("old")
        c.start("store-0", "controller-0", "host-0")
        twice = c.runs_twice("db", 12)
        if twice:
            print(
                "the stale copy: read 1 ->",
                c.guest("host-0/run", "db", "read 1"),
                "| write ->",
                c.guest("host-0/run", "db", "write 2 1"),
            )
        c.start(*LATER)
        time.sleep(6)
        c.say("vm", "list")
        return twice


finish(main)
