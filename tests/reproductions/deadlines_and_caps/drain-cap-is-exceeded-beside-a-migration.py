"""A drain's cap covers what all of its hosts' migrations send together (docs/cli.md). But a host whose migration was started by
hand, before the drain, is left out when the cap is divided, and is given an equal part on top. With three such hosts of four,
1.75 times the cap is sent for as long as those migrations last. With `--control`, the drain starts all four itself.
Needs root, for a network namespace of its own, and iptables and tc."""

import sys
import time

from rig.cluster import wait
from rig.data_path import bits_per_second, count_bytes_toward, in_own_network, sh
from rig.site_events import Site

CAP = 40e6
SOURCES = [f"host-{number}" for number in range(4)]


def main():
    with Site("--hosts", 5) as c:
        for host in SOURCES:
            c.run("vm", "create", "vm-" + host, "--on", host, "--memory", "96MiB")
        sh("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "200mbit", "burst", "128k", "latency", "20ms")
        count = count_bytes_toward(c, "host-4")
        if sys.argv[1:] != ["--control"]:
            for host in SOURCES[1:]:
                c.run("migrate", "vm-" + host, "--to", "host-4", "--no-wait")
            assert wait(lambda: all(each["state"] == "RUNNING" for each in c.json("migration", "list")), 10)
        c.run("drain", *SOURCES, "--cap", "40Mbit/s", "--no-wait")
        time.sleep(4)
        rate = bits_per_second(count, 8)
        assert [each["state"] for each in c.json("migration", "list")] == ["RUNNING"] * 4
        print(f"the drain's hosts sent {rate / 1e6:.0f} Mbit/s over 8 s, under a cap of {CAP / 1e6:.0f}")
        return rate > 1.25 * CAP


in_own_network(main)
