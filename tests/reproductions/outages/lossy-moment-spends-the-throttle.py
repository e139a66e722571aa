"""A path that loses 30% of its packets for 0.6 s, from the first moment of a throttle, fails the migration as `stalled`.

The guest is that of dark-link-spends-the-throttle, which moves if the same link loses everything for as long. Here some pings get through, so
there is no silence and the throttle stays on, while the state's channels back off. The allowance is spent before a round lands.
What should: a fault of the link in precopy costs only time (promises.md). With --control the link loses everything instead."""

import sys
import time

from rig.data_path import in_own_network, peer_port, sh, slow_down_path_to
from rig.migration_probe import OVER, Lab, outcome

VM = "memory_mib = 16\ndirty_mib_s = 150\nhot_fraction = 0.55"
CONTROL = "--control" in sys.argv

TIMED = True


def main():
    with Lab("--hosts", 2) as lab:
        slow_down_path_to(lab, "host-1", "200mbit")
        some = [] if CONTROL else ["-m", "statistic", "--mode", "random", "--probability", "0.3"]
        rule = ["INPUT", "-p", "tcp", "--dport", peer_port(lab, "host-1"), *some, "-j", "DROP"]
        name = lab.begin(lab.create("db", "host-0", VM), "--deadline", "20s")
        give_up = time.monotonic() + 15
        while not lab.log("host-0", '"throttled"'):
            assert time.monotonic() < give_up, "it needed no throttle"
            time.sleep(0.005)
        sh("iptables", "-A", *rule)
        time.sleep(0.6)
        sh("iptables", "-D", *rule)
        ended = lab.await_end(name, 40)
        print("RES", outcome(ended), ended["tally"].get("guest_lost_us"))
        assert ended["state"] in OVER
        return ended["state"] == "FAILED"


in_own_network(main)
