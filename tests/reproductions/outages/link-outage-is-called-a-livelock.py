"""A VM that moves in 2 s is given up as `stalled` just as its transfer resumes, with half its deadline left.

Trigger: its devices regrow every 1.5 s and load in 0.7 s, which leaves over 50% room. The path to the destination drops
everything for about 7 s in precopy, and is back just after half time.

What happens: no word of a load can come meanwhile, and the source takes that for a time with no gap. It resumes the
transfer, at once reports a livelock, and tells the operator to stop reconfiguring the devices. A drain would block
the VM. With other timings the outage is taken for a load, and the guest is throttled by 99% for all that it may be.

What should: a broken link in precopy does not fail a migration (promises.md), a slow acknowledgment is not taken for a
failure, and a storm that leaves 45% room is neither throttled nor given up on (design.md).

With --control nothing is dropped.
"""

import sys
import time

from rig.cluster import wait
from rig.data_path import in_own_network, keep_history, peer_port, sh
from rig.migration_probe import OVER, Lab, outcome

DEADLINE_S = 16
VM = """memory_mib = 1
devices = [{ count = 2, initial_mib = 0.2, load_ms = 700, regrow = [{ mib = 0.05, first_ms = 300, every_ms = 1500 }] }]"""

TIMED = True


def main():
    with Lab("--hosts", 2) as lab:
        keep_history(lab, "host-0", "host-1")
        vm = lab.create("db", "host-0", VM)
        name = lab.begin(vm, "--deadline", f"{DEADLINE_S}s")

        def has_loaded_once():
            return open(lab.top + "/history").read().count('"loaded"') >= 2

        if "--control" not in sys.argv:
            rule = ["INPUT", "-p", "tcp", "--dport", peer_port(lab, "host-1"), "-j", "DROP"]
            assert wait(has_loaded_once, 15)
            sh("iptables", "-A", *rule)
            half_time = int(lab.migration(name)["started_at"]) / 1000 + DEADLINE_S / 2
            assert wait(lambda: lab.log("host-0", "transfer_interrupted"), 10), "it moved before the outage"
            time.sleep(max(0, half_time - time.time()))
            sh("iptables", "-D", *rule)
        ended = lab.await_end(name, 40)
        print(outcome(ended), ended["tally"], "| resumed:", len(lab.log("host-0", "transfer_resumed")))
        assert ended["state"] in OVER
        return ended["state"] == "FAILED" or bool(lab.log("host-0", '"throttled"'))


in_own_network(main)
