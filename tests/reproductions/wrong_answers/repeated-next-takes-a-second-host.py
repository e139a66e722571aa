"""In a zone, `rollout next` that is repeated with its --idempotency-key takes a second host, from another cell. The first stays
leased to nobody for an hour, and keeps its place. cli.md: "A retry never makes a change twice".

Trigger: an earlier cell has come to have a ready host between the two tries. With --control it has not."""

from rig.workers import CONTROL, SMALL, Zone
from rig.cluster import finish, wait


def main():
    with Zone() as zone:
        zone.run("vm", "create", "later", "--on", "host-0", *SMALL, "--notice", "1h")
        zone.must("rollout", "start", "k", "host-0", "host-1", "--max-hosts", 2)
        ready = lambda cell: zone.parts("rollout", "k")[cell]["counts"]["ready"]
        assert wait(lambda: ready("cell-1"), 30)
        take = ("--idempotency-key", "take-one", "rollout", "next", "k")
        first = zone.must(*take).stdout
        if not CONTROL:
            zone.run("vm", "set", "later", "--clear", "notice")
            assert wait(lambda: ready("cell-0"), 60)
        second = zone.say(*take).stdout
        zone.say("rollout", "hosts", "k")
        return second not in ("", first)


finish(main)
