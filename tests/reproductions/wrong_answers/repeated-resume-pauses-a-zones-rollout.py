"""In a zone, a `rollout resume` that is repeated with its --idempotency-key pauses each cell that has had a failure since, and leaves it
paused. It exits with 0. cli.md: "A retry never makes a change twice"; api.md: each repeat changes nothing.

With --control no host fails between the two tries."""

from rig.workers import CONTROL, PATCH, Zone
from rig.cluster import finish, wait


def main():
    with Zone() as zone:
        zone.background("rollout", "start", "k", "--all", "--max-hosts", 2, "--max-failures", 5, "--exec", PATCH)
        assert wait(lambda: len(zone.begun()) == 2, 60)
        zone.must("rollout", "pause", "k")
        resume = ("--idempotency-key", "go-on", "rollout", "resume", "k")
        zone.must(*resume)
        zone.end(zone.begun()[0], "" if CONTROL else "it failed")
        assert wait(lambda: len(zone.begun()) == 3, 60)
        assert zone.states("rollout", "k") == ["RUNNING", "RUNNING"]
        zone.say(*resume)
        return zone.states("rollout", "k") != ["RUNNING", "RUNNING"]


finish(main)
