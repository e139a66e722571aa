"""A VM's devices regrow in turn for ever. Its first copy takes over 40 s, so its default deadline is doubled to 4 minutes. At
half of that the source rightly ends the attempt as `stalled`. But the planner takes its own extension for an operator's
loosening of the settings, and sends the whole VM again. The livelock is reported at nine tenths of the deadline, where
docs/design.md promises half. With --control the operator gives those 4 minutes, so that nothing is extended."""

import time

from rig.failing_mounts import CONTROL
from rig.cluster import finish, wait
from rig.migration_probe import OVER, Lab, outcome

VM = """memory_mib = 200
[[vms.devices]]
count = 4
initial_mib = 0.01
load_ms = 400
[[vms.devices.regrow]]
mib = 0.01
every_ms = 800
stagger_ms = 200
driven_by = "device"
"""

TIMED = True


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create("db", "host-0", VM)
        c.run("host", "set", "host-0", "--cap", "4MiB/s")
        time.sleep(2)
        name = c.begin(vm, *(("--deadline", "4m") if CONTROL else ()))
        assert wait(lambda: c.migration(name).get("state") == "RUNNING", 20)
        began = time.monotonic()
        while True:
            time.sleep(2)
            migration, age = c.json("migration", "show", name), time.monotonic() - began
            deadline = int(migration["settings"]["deadline_ms"]) / 1000
            if migration["state"] in OVER or age > deadline / 2 + 15:
                break
        print(f"{age:.0f} s into a deadline of {deadline:.0f} s:", outcome(migration))
        return migration["state"] not in OVER and migration["attempts"] > 1


finish(main)
