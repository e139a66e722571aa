"""With no fault, small VMs are paused for several times their budget of 300 ms, because a large, nearly empty VM arrives at the same
host. Each of its scattered pages makes the destination's agent allocate 8 MiB, on the thread that should be passing the others'
grants on, and nothing undoes a pause after the grant. Promise 5 forbids it, and docs/design.md says that allocation happens
outside the pause. With `--control`, the large VM has the same number of pages, close together.
Needs root, for a network namespace of its own, iptables, baton-delay (a round trip of 20 ms) and about 5 GiB of memory."""

import sys
import time

from rig.cluster import wait
from rig.data_path import delay_paths_to, in_own_network, keep_history
from rig.site_events import Site

LARGE = f"""[[vms]]
group = "large"
on = "host-1"
memory_mib = 4096
zero_fraction = 0.9995
hot_fraction = {0.001 if sys.argv[1:] == ["--control"] else 1.0}
dirty_mib_s = 0.06
"""


def main():
    with Site("--hosts", 3, "--slots", 620) as c:
        pauses = keep_history(c, "host-0", "host-1", "host-2")
        delay_paths_to(c, ["host-2"], 20)
        open(c.top + "/large.toml", "w").write(LARGE)
        for turn in range(4):
            c.run("vm", "create", f"web{turn}", "--count", 150, "--on", "host-0", "--memory", "64KiB")
            c.run("vm", "create", "--file", c.top + "/large.toml", "--on", "host-1")
            c.run("host", "cordon", "host-1", "--reason", "so that the others go to host-2")
            time.sleep(8)  # It writes about 130 pages.
            c.run("drain", "host-0", "--parallel", 16, "--at-once", "--no-wait")
            assert wait(lambda: len(pauses()) > 150 * turn + 5, 20)
            c.run("migrate", "large-0", "--to", "host-2", "--deadline", "20s", check=False)
            c.run("vm", "delete", "large-0")
            assert wait(lambda: c.json("drain", "list")[0]["state"] == "FINISHED", 30)
            print("the longest pauses, in ms:", pauses()[:6])
            if pauses()[0][0] > 300:
                return True
            c.run("host", "uncordon", "host-0", "host-1")
        return False


in_own_network(main)
