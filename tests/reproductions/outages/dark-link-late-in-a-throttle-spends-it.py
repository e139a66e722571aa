"""A guest needs a throttle of about 400 ms to move. Half way through it, the path to the destination drops everything for a second.
The throttle stays on until the allowance is spent, and the migration later fails as `stalled`, blaming the guest. A broken link in
precopy should not fail a migration, and the guest should not be throttled meanwhile. With --control nothing is dropped."""

import sys
import time

from rig.data_path import in_own_network, peer_port, sh, slow_down_path_to
from rig.migration_probe import OVER, Lab, outcome

VM = """memory_mib = 16
dirty_mib_s = 150
hot_fraction = 0.55"""

TIMED = True


def main():
    with Lab("--hosts", 2) as lab:
        slow_down_path_to(lab, "host-1", "200mbit")
        rule = ["INPUT", "-p", "tcp", "--dport", peer_port(lab, "host-1"), "-j", "DROP"]
        name = lab.begin(lab.create("db", "host-0", VM), "--deadline", "30s")
        give_up = time.monotonic() + 20
        while not lab.log("host-0", '"throttled"'):
            assert time.monotonic() < give_up, "it needed no throttle"
            time.sleep(0.005)
        if "--control" not in sys.argv:
            time.sleep(0.2)
            sh("iptables", "-A", *rule)
            time.sleep(1)
            sh("iptables", "-D", *rule)
        ended = lab.await_end(name, 50)
        print(outcome(ended), ended["tally"])
        assert ended["state"] in OVER
        return ended["state"] == "FAILED"


in_own_network(main)
