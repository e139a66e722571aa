"""VMs that take the names of deleted ones. Each gets a name of its own here, so that every rule can judge it."""

import bisect
import collections
import json
import re

NAMES = [f"namesake-{i}" for i in range(6)]
_NAME = re.compile(r"namesake-\d+")


def tell_apart(events):
    """What happens after a name was `freed` belongs to its next VM. So an old copy that still acts breaks a rule."""
    freed = collections.defaultdict(list)
    for event in events:
        if event["ev"] == "freed":
            bisect.insort(freed[event["vm"]], event["t"])
    return [_renamed(event, freed) for event in events] if freed else events


def _renamed(event, freed):
    def bearer(name, t):
        return f"{name}/{bisect.bisect_left(freed[name], t)}"

    began = event.get("t_call", event["t"])
    if event.get("method") == "ListVms" and event["status"] == "OK":
        # If a name was freed during the call, the answer may show either VM.
        certain = [vm for vm in event["answer"]["vms"] if bearer(vm["name"], began) == bearer(vm["name"], event["t"])]
        event = {**event, "answer": {**event["answer"], "vms": certain}}
    return json.loads(_NAME.sub(lambda name: bearer(name[0], began), json.dumps(event)))
