"""`rollout pause` in a zone skips a cell whose part has ended as incomplete, and exits with 0. `rollout retry` then makes that
cell run, and a worker maintains the host while the rollout is paused. rollouts.md: a paused rollout "begins no host, and gives
none to a worker, until `rollout resume`"; zones.md: `pause` succeeds only if it has reached every cell.

With --cancel the rollout is cancelled instead, after which one cluster refuses the retry as "over for good".
With --control the failed host's cell has another host still in hand, so its part has not ended."""

import sys

from rig.workers import CONTROL, PATCH, Zone
from rig.cluster import finish, wait


def main():
    with Zone() as zone:
        hosts = ["host-0", "host-1", "host-3", *(["host-2"] if CONTROL else [])]
        zone.background("rollout", "start", "k", *hosts, "--max-hosts", 4, "--max-failures", 3, "--exec", PATCH)
        assert wait(lambda: len(zone.begun()) == len(hosts), 60)
        zone.end("host-0", "the new kernel does not boot")
        assert wait(lambda: zone.parts("rollout", "k")["cell-0"]["counts"]["failed"] == 1, 30)
        wait(lambda: zone.states("rollout", "k")[0] == "INCOMPLETE", 3)
        zone.must("rollout", "cancel" if "--cancel" in sys.argv else "pause", "k")
        zone.say("rollout", "retry", "k", "host-0")
        wait(lambda: zone.begun().count("host-0") > 1, 10)
        zone.say("rollout", "show", "k")
        print("Commands began on", zone.begun())
        return zone.begun().count("host-0") > 1


finish(main)
