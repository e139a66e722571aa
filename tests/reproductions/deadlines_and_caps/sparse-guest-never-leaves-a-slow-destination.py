"""An idle VM of 1 GiB uses a tenth of it, and moves in 6 s. Early in its copy, the link to the destination that Baton chose falls from 160 to 16 Mbit/s, so
the rest needs 40 s there. The other host is idle. The planner takes what is really left for the cost of staying, but the VM's whole size, zeros and all,
for the cost of starting again. So it stays, and misses its deadline. With --control the VM has the same data and no unused memory, and it leaves."""

import sys

from rig.cluster import wait
from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

TIMED = True
MIB = 1 << 20


def main():
    with Lab("--hosts", 3) as c:
        shape = "memory_mib = 102" if "--control" in sys.argv else "memory_mib = 1024\nzero_fraction = 0.9"
        vm = c.create("db", "host-0", shape)
        c.run("host", "set", "host-0", "--cap", "160Mbit/s")
        name = c.begin(vm, "--deadline", "30s")

        def is_under_way():
            shown = c.migration(name)
            return int(shown.get("progress", {}).get("tally", {}).get("sent_bytes", 0)) > 20 * MIB and shown

        shown = wait(is_under_way, 15)
        assert shown, "the copy was too slow"
        slow_down_path_to(c, shown["destination"], "16mbit")
        ended = c.await_end(name, 45)
        print(outcome(ended))
        if ended["state"] == "COMPLETED":
            assert ended["attempts"] > 1, "too little was left when the link turned slow"
            return False
        [other] = {"host-1", "host-2"} - {shown["destination"]}
        again = c.await_end(c.begin(vm, "--deadline", "30s", "--to", other), 45)
        print(f"to {other}:", outcome(again))
        assert again["state"] == "COMPLETED", "the other host is no better"
        return True


in_own_network(main)
