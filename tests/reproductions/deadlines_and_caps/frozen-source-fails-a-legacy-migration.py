"""A fault of another host should cost only time. One host's agent is frozen while it sends to host-1, so each turn there is held for
its answer to `Quiet`. A legacy host's VM regrows every 300 ms, which is less than that hold, and so loses attempt after attempt with its
only acknowledgment spent. It fails with `legacy_regrowth`. With --control nothing is frozen. Needs root, for a network namespace of its own."""

import sys
import time

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

TIMED = True
SPEC = """memory_mib = 1
[[vms.devices]]
initial_mib = 0.01
stop_ms = 160
regrow = [{ mib = 0.01, first_ms = 300, every_ms = 300 }]"""


def main():
    with Lab("--hosts", 3, "--legacy-hosts", 1) as c:
        slow_down_path_to(c, "host-1", "100mbit")
        c.run("vm", "create", "big", "--on", "host-0", "--memory", "128MiB")
        small = c.create("small", "host-2", SPEC)
        c.begin("big", "--to", "host-1")
        time.sleep(1.5)
        agent = c.program("host-0")["pid"]
        if "--control" not in sys.argv:
            c.freeze(agent)
        try:
            ended = c.await_end(c.begin(small, "--to", "host-1", "--deadline", "5s"), 20)
        finally:
            c.thaw(agent)
        print(outcome(ended))
        return ended.get("state") != "COMPLETED"


in_own_network(main)
