"""In a zone, a `rollout set --max-hosts` that is held up in the network undoes a lower limit that was confirmed after it
was given, and the rollout then takes that many hosts out. cli.md: "A request that arrives late undoes nothing that was
done after you gave the command", and rollouts.md: once a lower limit is confirmed, nothing begins under the old.

Trigger: one operator's packets are held up while a colleague lowers the limit. In one cluster the late command is refused.
With --control they are not held up, and the colleague comes second."""

import time

from rig.workers import CONTROL, PATCH, Zone
from rig.cluster import finish, wait


def main():
    with Zone() as zone:
        zone.background("rollout", "start", "k", "--all", "--max-hosts", 2, "--exec", PATCH)
        assert wait(lambda: len(zone.begun()) == 2, 60)
        far, relays = zone.behind_relays()
        if not CONTROL:
            for relay in relays:
                relay.stall()
        first = zone.background(*far, "--timeout", "15s", "rollout", "set", "k", "--max-hosts", 4)
        first.wait(30) if CONTROL else time.sleep(1.5)
        zone.must("rollout", "set", "k", "--max-hosts", 1)
        for relay in relays:
            relay.heal()
        print("The first command exited with", first.wait(60))
        time.sleep(1)
        out_before = len(zone.begun())
        time.sleep(3)
        zone.say("rollout", "show", "k")
        limits = {int(part["zone"]["limit"]) for part in zone.parts("rollout", "k").values()}
        print(f"The zone's limit is {limits}. Commands began on {zone.begun()}; {out_before} of them 3 s ago.")
        return limits != {1}


finish(main)
