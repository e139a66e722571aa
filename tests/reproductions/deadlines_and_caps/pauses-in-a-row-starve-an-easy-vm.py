"""An easy VM must not be refused. Fourteen tiny VMs move to a host, each with a device that takes 1.3 s to stop and a budget of 1.75 s.
Each pause asks for quiet from its start, though it sends nothing until its end, and the next begins at once. So a VM of 64 MiB from
another host, which needs under 2 s, misses a deadline of 10 s on an idle link, with no fault. With --control the budgets are 3 s, so
none asks for quiet. Needs root, for a network namespace of its own."""

import sys

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

SLOW = ("--memory", "1MiB", "--devices", 1, "--initial", "64KiB", "--stop", "1300ms", "--packed")


def main():
    with Lab("--hosts", 3) as c:
        slow_down_path_to(c, "host-1", "400mbit")
        c.run("vm", "create", "slow", "--count", 14, "--on", "host-0", *SLOW)
        c.run("vm", "create", "easy", "--on", "host-2", "--memory", "64MiB")
        easy = c.begin("easy", "--to", "host-1", "--deadline", "10s")
        for number in range(14):
            c.begin(f"slow-{number}", "--to", "host-1", "--pause-budget", "3s" if "--control" in sys.argv else "1750ms")
        ended = c.await_end(easy, 30)
        print(outcome(ended))
        return ended.get("state") == "FAILED"


in_own_network(main)
