"""Promise 1: at a switchover, every device's latest request is answered and all that it declared is loaded."""

import collections
import math


def open_at_every_switchover(timeline):
    declares = _index(timeline.events["declare"], "vm", "host", "device")
    loads = _index(timeline.events["loaded"], "attempt", "device")
    requests = _index(timeline.events["request"], "attempt", "device")
    acks = _index(timeline.events["ack"], "attempt", "device")
    pauses = _index([{**pause.stop, "run": pause.run} for pause in timeline.pauses], "vm", "host")
    for switchover in timeline.events["switchover"]:
        vm, attempt, t = switchover["vm"], switchover["attempt"], switchover["t"]
        ended_by = next((stop["run"] for stop in reversed(pauses[vm, switchover["host"]]) if stop["t"] <= t), None)
        moved = bool(ended_by) and ended_by["from"] == "migration"
        # A legacy source cannot know of regrowth, and tries regardless. The destination must then refuse.
        if switchover["protocol"] == "legacy" and not moved:
            continue
        last_chance = max(t, ended_by["t"]) if moved else t
        for device in range(timeline.plan.vms[vm].device_count):
            where = f"{attempt} switched over {timeline.at(t)}, but device {device}"
            declared = _highest(declares[vm, switchover["host"], device], "generation", last_chance)
            loaded = _highest(loads[attempt, device], "generation", t + timeline.clock_error_s)
            if declared is None:
                yield f"{where} had declared nothing"
            elif loaded is None or loaded < declared:
                yield f"{where} had declared generation {declared}, and the destination had loaded {loaded}"
            latest = _highest(requests[attempt, device], "request", t)
            if not any(ack["accepted"] and ack["request"] == latest and ack["t"] <= t for ack in acks[attempt, device]):
                yield f"{where} had no answer to its latest request ({latest})"


def only_latest_answers_accepted(timeline):
    requests = _index(timeline.events["request"], "attempt", "device")
    for ack in timeline.events["ack"]:
        latest = _highest(requests[ack["attempt"], ack["device"]], "request", ack["t"])
        if ack["accepted"] and ack["request"] != latest:
            yield (
                f"{ack['attempt']} accepted an answer to request {ack['request']} of device {ack['device']} "
                f"{timeline.at(ack['t'])}, when the latest was {latest}"
            )


def _index(events, *fields):
    index = collections.defaultdict(list)
    for event in events:
        index[tuple(event[field] for field in fields)].append(event)
    return index


def _highest(events, field, until=math.inf):
    return max((event[field] for event in events if event["t"] <= until), default=None)
