"""A VM writes to 5 MiB of its memory all the time, and moves with no throttle on a sound link. When most of its first copy has arrived, the link to the
destination that Baton chose falls from 160 to 16 Mbit/s. The other host is idle. The planner takes the few MiB that are dirty for all that is left, as if
they had to be sent only once, so it stays. The rounds never shrink, and the migration fails as `stalled`, though starting again elsewhere takes 7 s.
With --control the link stays sound. With --early it turns slow in the middle of the first copy, and the migration does leave."""

import sys

from rig.cluster import wait
from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

TIMED = True
MIB = 1 << 20


def main():
    with Lab("--hosts", 3) as c:
        vm = c.create("db", "host-0", "memory_mib = 128\ndirty_mib_s = 6\nhot_fraction = 0.04")
        c.run("host", "set", "host-0", "--cap", "160Mbit/s")
        name = c.begin(vm, "--deadline", "60s")

        def has_sent(size):
            shown = c.migration(name)
            return int(shown.get("progress", {}).get("tally", {}).get("sent_bytes", 0)) > size and shown

        shown = wait(lambda: has_sent((50 if "--early" in sys.argv else 110) * MIB), 25)
        assert shown, "the copy was too slow"
        if "--control" not in sys.argv:
            slow_down_path_to(c, shown["destination"], "16mbit")
        ended = c.await_end(name, 70)
        print(outcome(ended))
        if ended["state"] == "COMPLETED":
            assert "--control" in sys.argv or ended["attempts"] > 1, "it had finished before the link turned slow"
            return False
        [other] = {"host-1", "host-2"} - {shown["destination"]}
        again = c.await_end(c.begin(vm, "--deadline", "60s", "--to", other), 30)
        print(f"to {other}:", outcome(again))
        assert again["state"] == "COMPLETED", "the other host is no better"
        return True


in_own_network(main)
