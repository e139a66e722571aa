"""A host has just moved a VM at full speed. It is then given a cap, under which the first copy of its other, idle VM takes
138 s, and that one is migrated with no deadline. docs/design.md says that the default doubles while the first copy is moving,
so that "caps, shared uplinks and slow destinations are allowed for". But the source, going by the old rate, arms the attempt at
once, and the planner extends the deadline only of one that is not armed. The migration fails at 2 minutes, nearly nine tenths
done. It should complete. With --control the first VM is not moved."""

import os
import time

from rig.failing_mounts import CONTROL
from rig.cluster import finish
from rig.migration_probe import OVER, Lab, outcome

TIMED = True


def main():
    with Lab("--hosts", 2) as c:
        if not CONTROL:
            c.run("migrate", c.create("web", "host-0", "memory_mib = 256"))
        vm = c.create("db", "host-0", "memory_mib = 200")
        c.run("host", "set", "host-0", "--cap", "1.5MiB/s")
        time.sleep(2)
        name = c.begin(vm)
        time.sleep(45)
        migration = c.migration(name)
        print(
            f"after 45 s: {migration['percent_done']:.0f}% done, deadline_ms = {migration['settings']['deadline_ms']}"
        )
        print("its claims:", sorted(os.listdir(f"{c.dir}/storage/vms/{vm}")))
        for _ in range(70):
            if (migration := c.migration(name)).get("state") in OVER:
                break
            time.sleep(2)
        print(f"with deadline_ms = {migration['settings']['deadline_ms']}:", outcome(migration))
        assert migration["state"] in OVER
        return migration["state"] == "FAILED" and migration["failure"]["reason"] == "REASON_DEADLINE"


finish(main)
