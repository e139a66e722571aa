"""docs/cli.md: "Every cap that applies is obeyed". A host is in two running drains, as it is after the runbook's "Drain again with a
higher --parallel". The later drain has a cap of 20 Mbit/s, and its own migrations send many times that: only the first drain's cap
(here: none) ever reaches the host. With --control, there is no first drain."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site

CAP_BITS_PER_S = 20e6


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "web", "--count", 3, "--on", "host-0", "--memory", "16MiB")
        if "--control" not in sys.argv:
            c.run("vm", "create", "slow", "--on", "host-0", "--memory", "24MiB", "--devices", 1, "--load", "40s")
            c.run("drain", "host-0", "--parallel", 1, "--no-wait")
            assert wait(lambda: c.ask("migration", "show", "slow").get("state") == "RUNNING", 10)
            time.sleep(2)
        capped = c.json("drain", "host-0", "--cap", "20Mbit/s", "--no-wait")["name"]
        moved = lambda: [m for m in c.json("migration", "list", "--drain", capped) if m["state"] == "COMPLETED"]
        assert wait(lambda: len(moved()) == 3, 35)
        c.say("drain", "show", capped)
        c.say("migration", "list", "--drain", capped)
        seconds = (max(int(m["finished_at"]) for m in moved()) - min(int(m["started_at"]) for m in moved())) / 1000
        bits = 3 * 16 * 2**20 * 8
        print(f"the capped drain moved 48 MiB in {seconds:.1f} s: {bits / seconds / 1e6:.0f} Mbit/s, under a cap of 20")
        return bits / max(seconds, 3) > 2 * CAP_BITS_PER_S


finish(main)
