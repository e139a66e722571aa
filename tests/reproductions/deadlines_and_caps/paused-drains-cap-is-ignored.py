"""P43, docs/cli.md: "Every cap that applies is obeyed", and a drain's holds for all that its hosts send. A drain with a cap of 20 Mbit/s is
paused, and its host is drained again. Until a tick of 250 ms finds it sending, the host has no cap; that shows in about half of all runs. With --control the first drain is not paused, but is kept busy
by its one slow migration, and the cap holds."""

import sys
import time

from rig.cluster import wait
from rig.data_path import count_bytes_toward, in_own_network
from rig.migration_probe import Lab

CAP_BITS_PER_S = 20e6


def main():
    with Lab("--hosts", 2) as c:
        sent = count_bytes_toward(c, "host-1")
        c.run(
            "vm",
            "create",
            "slow",
            "--on",
            "host-0",
            "--memory",
            "1MiB",
            "--devices",
            1,
            "--load",
            "40s",
            "--priority",
            1,
        )
        c.run("vm", "create", "web", "--count", 40, "--on", "host-0", "--memory", "8MiB")
        first = c.json("drain", "host-0", "--cap", "20Mbit/s", "--parallel", 1, "--no-wait")["name"]
        assert wait(lambda: c.migration("slow").get("state") == "RUNNING", 10)
        if "--control" not in sys.argv:
            c.run("drain", "pause", first)
            c.run("vm", "delete", "slow")
        time.sleep(6)
        before = sent()
        c.run("drain", "host-0", "--parallel", 1, "--no-wait")
        time.sleep(8)
        rate = (sent() - before) * 8 / 8
        c.say("drain", "list")
        print(f"the host sent {rate / 1e6:.0f} Mbit/s over 8 s, under a cap of 20")
        return rate > 1.5 * CAP_BITS_PER_S


in_own_network(main)
