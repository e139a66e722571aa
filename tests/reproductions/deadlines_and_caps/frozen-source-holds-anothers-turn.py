"""Nothing should wait for an unrelated host. One host's agent is frozen while it sends to host-1. A VM from another host, whose pause has
little time to spare, needs 1.8 s of its deadline of 3 s. Its turn is held for a whole budget, since the frozen source does not answer
`Quiet`. It is then paused too late, stands still for 1.6 s, and fails. With --control nothing is frozen. Needs root, for a network
namespace of its own."""

import sys
import time

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

CONTROL = "--control" in sys.argv
TIMED = True


def main():
    with Lab("--hosts", 3) as c:
        slow_down_path_to(c, "host-1", "100mbit")
        c.run("vm", "create", "big", "--on", "host-2", "--memory", "128MiB")
        c.run("vm", "create", "small", "--on", "host-0", "--memory", "1MiB", "--devices", 1, "--stop", "1600ms")
        c.begin("big", "--to", "host-1")
        time.sleep(1.5)
        agent = c.program("host-2")["pid"]
        if not CONTROL:
            c.freeze(agent)
        try:
            ended = c.await_end(c.begin("small", "--to", "host-1", "--pause-budget", "2050ms", "--deadline", "3s"), 20)
        finally:
            c.thaw(agent)
        print(outcome(ended))
        return ended.get("state") != "COMPLETED"


in_own_network(main)
