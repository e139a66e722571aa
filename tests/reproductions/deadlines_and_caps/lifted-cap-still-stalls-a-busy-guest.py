"""A migration whose rounds failed under a cap sends nothing once the cap is lifted, and fails as `stalled`.

Trigger: a guest writes 12 MiB/s, its link carries 33 MiB/s, and its host has a cap of 20 Mbit/s. The operator lifts the
cap just after a round has failed, some seconds before half the deadline.

With --control the cap is lifted before the migration begins.
"""

import sys
import time

from rig.data_path import in_own_network, slow_down_path_to
from rig.migration_probe import Lab, outcome

CONTROL = "--control" in sys.argv

TIMED = True


def await_end_of_a_failed_round(c, vm):
    """The first that lasts for seconds, once 10 s have passed."""
    began, sent, sending_since = time.monotonic(), None, None
    while True:
        time.sleep(1)
        migration, now = c.migration(vm), time.monotonic()
        assert migration["state"] == "RUNNING", outcome(migration)
        before, sent = sent, int(migration["tally"]["sent_bytes"]) >> 20
        print(f"{now - began:.0f} s: {sent} MiB")
        if sent == before and sending_since and now - sending_since > 3 and now - began > 10:
            return
        sending_since = None if sent == before else sending_since or now


def main():
    with Lab("--hosts", 2) as c:
        slow_down_path_to(c, "host-1", "300mbit")
        vm = c.create("busy", "host-0", "memory_mib = 24\ndirty_mib_s = 12\nhot_fraction = 0.7")
        c.run("host", "set", "host-0", "--cap", "20Mbit/s")
        if CONTROL:
            c.run("host", "set", "host-0", "--cap", 0)
        c.begin(vm, "--deadline", "54s")
        if not CONTROL:
            await_end_of_a_failed_round(c, vm)
            assert c.migration(vm)["state"] == "RUNNING"
            c.run("host", "set", "host-0", "--cap", 0)
        lifted, sent = time.monotonic(), int(c.migration(vm).get("tally", {}).get("sent_bytes", 0))
        migration = c.await_end(vm, 80)
        since = (int(migration["tally"]["sent_bytes"]) - sent) / 2**20
        print(
            f"{since:.0f} MiB were sent in the {time.monotonic() - lifted:.0f} s with no cap",
            outcome(migration),
            sep="\n",
        )
        return migration["state"] != "COMPLETED"


in_own_network(main)
