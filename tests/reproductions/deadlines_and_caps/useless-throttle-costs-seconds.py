"""From simulator seed 94011898. A nearly idle guest has a device that regrows for 12 s by itself, whatever the guest
does, and then stops. No throttle can change that, yet the guest is held at 1% of its speed for seconds, in a migration
that completes. docs/promises.md: "Guests lose at most 1 s". With --control throttling is forbidden, and the migration
completes just as soon."""

import sys
import time

from rig.cluster import finish
from rig.site_events import Site

VM = """[[vms]]
group = "db"
memory_mib = 4
[[vms.devices]]
count = 1
load_ms = 1000
regrow = [{ mib = 0.1, every_ms = 950, times = 13, driven_by = "device" }]
"""


def main():
    with Site("--hosts", 2) as c:
        with open(c.top + "/vms.toml", "w") as file:
            file.write(VM)
        c.run("vm", "create", "--file", c.top + "/vms.toml", "--on", "host-0")
        limit = ("--max-throttle", 0) if "--control" in sys.argv else ()
        done = c.run("migrate", "db-0", "--deadline", "30s", *limit, check=False)
        time.sleep(1)
        migration = c.ask("migration", "show", "db-0")
        lost = int(migration["tally"]["guest_lost_us"]) / 1e6
        took = (int(migration["finished_at"]) - int(migration["started_at"])) / 1e3
        print(f"{migration['state']} after {took:.1f} s; the guest lost {lost:.2f} s")
        assert migration["state"] in ("COMPLETED", "FAILED"), done.stderr
        return lost > 1


finish(main)
