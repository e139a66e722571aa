"""The link to the destination that Baton chose for an idle VM falls from 80 to 1 Mbit/s near the end of the copy, so that the last few MiB are on their
way, and need a minute. Starting again on the other host, which is idle, takes 5 s. But a source with nothing more to hand to its link never says that the
destination limits it, so the migration stays until its deadline. With --control the link stays sound.

With --words the migration names its destination, so it has to stay, and only its words are judged. It has 0 bytes left, "was ready, and waiting for the
store or its turn", or fails as `peer_lost` since "no state reaches" the destination and the MTU should be checked. State arrives all the while."""

import sys
import time

from rig.cluster import wait
from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import OVER, Lab, outcome

TIMED = True
MIB = 1 << 20
WORDS = "--words" in sys.argv


def arrived(migration):
    return int(migration.get("progress", {}).get("tally", {}).get("sent_bytes", 0))


def main():
    with Lab("--hosts", 3) as c:
        vm = c.create("db", "host-0", "memory_mib = 40")
        c.run("host", "set", "host-0", "--cap", "80Mbit/s")
        name = c.begin(vm, "--deadline", "30s", *(("--to", "host-1") if WORDS else ()))
        shown = wait(lambda: arrived(now := c.migration(name)) > 28 * MIB and now, 15)
        assert shown, "the copy was too slow"
        if "--control" not in sys.argv:
            slow_down_path_to(c, shown["destination"], "1mbit")
        words, sizes, give_up = set(), set(), time.monotonic() + 45
        while (shown := c.migration(name)).get("state") not in OVER:
            assert time.monotonic() < give_up, "it never ended"
            words.add(shown.get("waiting_for", ""))
            sizes.add(arrived(shown))
            time.sleep(0.5)
        false = {each for each in words | {outcome(shown)} if "no state reaches" in each or "store or its turn" in each}
        print(outcome(shown), f"what had arrived rose {len(sizes) - 1} times", *false, sep="\n")
        if shown["state"] == "COMPLETED":
            assert "--control" in sys.argv or shown["attempts"] > 1, "it had finished before the link turned slow"
            return False
        return bool(false) and len(sizes) > 5 if WORDS else True


in_own_network(main)
