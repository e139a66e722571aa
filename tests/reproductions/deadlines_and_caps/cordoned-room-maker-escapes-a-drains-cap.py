"""P43, docs/cli.md: "Every cap that applies is obeyed". A drain with a cap of 20 Mbit/s has another host move a VM aside to make room.
That host is cordoned meanwhile. Its move goes on, for a drain that still runs, but with no cap. With --control it is not cordoned."""

import sys
import time

from rig.cluster import wait
from rig.data_path import count_bytes_toward, in_own_network
from rig.migration_probe import Lab

CAP_BITS_PER_S = 20e6


def main():
    with Lab("--hosts", 3, "--memory", "128MiB") as c:
        sent = count_bytes_toward(c, "host-0", "host-1", "host-2")
        c.run("vm", "create", "big", "--on", "host-0", "--memory", "100MiB")
        for host in (1, 2):
            c.run("vm", "create", f"small-{host}", "--on", f"host-{host}", "--memory", "48MiB")
        c.run("drain", "host-0", "--no-wait", "--cap", "20Mbit/s")
        (aside,) = wait(lambda: [m for m in c.json("migration", "list") if m["vm"] != "big"], 10)
        time.sleep(2)
        began, before = time.monotonic(), sent()
        if "--control" not in sys.argv:
            c.run("host", "cordon", aside["source"], "--reason", "a bad fan")
        time.sleep(4)
        rate = (sent() - before) * 8 / (time.monotonic() - began)
        c.say("migration", "list")
        c.say("drain", "list")
        print(f"RESULT {rate / 1e6:.0f} Mbit/s were sent over 4 s, under a cap of 20")
        return rate > 1.5 * CAP_BITS_PER_S


in_own_network(main)
