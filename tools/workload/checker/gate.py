"""Promise 1: at a switchover, every device's latest request is answered and all that it declared is loaded."""

import collections


def arrivals_follow_a_switchover(timeline):
    """The other rules judge each switchover, so a VM that moved without one would escape them all."""
    switchovers = _index(timeline.events["switchover"], "vm", "host", "destination")
    pause_ended_by = {id(pause.run): pause for pause in timeline.pauses}
    for run in timeline.events["run"]:
        if run["from"] != "migration":
            continue
        pause = pause_ended_by.get(id(run))
        candidates = switchovers[run["vm"], pause.stop["host"], run["host"]] if pause and pause.attempt else []
        if not any(
            each["attempt"] == pause.attempt.label and pause.stop["t"] <= each["t"] <= run["t"] + timeline.clock_error_s
            for each in candidates
        ):
            yield f"{run['vm']} arrived on {run['host']} {timeline.at(run['t'])}, with no switchover to it in that pause"


def declared_state_loaded(timeline):
    declares = _index(timeline.events["declare"], "vm", "host", "device")
    loads = _index(timeline.events["loaded"], "attempt", "device")
    for switchover, device, last_chance in _gates(timeline):
        declared = _highest(declares[switchover["vm"], switchover["host"], device], "generation", last_chance)
        loaded = _highest(loads[switchover["attempt"], device], "generation", switchover["t"] + timeline.clock_error_s)
        what = _too_soon(timeline, switchover, device)
        if declared is None:
            yield f"{what} had declared nothing"
        elif loaded is None or loaded < declared:
            yield f"{what} had declared generation {declared}, and the destination had loaded {loaded}"


def latest_requests_answered(timeline):
    requests = _index(timeline.events["request"], "attempt", "device")
    acks = _index(timeline.events["ack"], "attempt", "device")
    for switchover, device, _ in _gates(timeline):
        attempt, t = switchover["attempt"], switchover["t"]
        latest = _highest(requests[attempt, device], "request", t)
        if not any(ack["accepted"] and ack["request"] == latest and ack["t"] <= t for ack in acks[attempt, device]):
            yield f"{_too_soon(timeline, switchover, device)} had no answer to its latest request ({latest})"


def only_latest_answers_accepted(timeline):
    requests = _index(timeline.events["request"], "attempt", "device")
    for ack in timeline.events["ack"]:
        latest = _highest(requests[ack["attempt"], ack["device"]], "request", ack["t"])
        if ack["accepted"] and ack["request"] != latest:
            yield (
                f"{ack['attempt']} accepted an answer to request {ack['request']} of device {ack['device']} "
                f"{timeline.at(ack['t'])}, when the latest was {latest}"
            )


def _gates(timeline):
    """Each switchover with each of its VM's devices, and the time up to which what that device declared counts."""
    pauses = collections.defaultdict(list)
    for pause in timeline.pauses:
        pauses[pause.stop["vm"], pause.stop["host"]].append(pause)
    for switchover in timeline.events["switchover"]:
        vm, t = switchover["vm"], switchover["t"]
        pause = next((each for each in reversed(pauses[vm, switchover["host"]]) if each.stop["t"] <= t), None)
        moved = pause and pause.moved
        # A legacy source cannot know of regrowth, and tries regardless. The destination must then refuse.
        if moved or switchover["protocol"] != "legacy":
            for device in range(timeline.plan.vms[vm].device_count):
                yield switchover, device, max(t, pause.run["t"]) if moved else t


def _too_soon(timeline, switchover, device):
    return f"{switchover['attempt']} switched over {timeline.at(switchover['t'])}, but device {device}"


def _index(events, *fields):
    index = collections.defaultdict(list)
    for event in events:
        index[tuple(event[field] for field in fields)].append(event)
    return index


def _highest(events, field, until):
    return max((event[field] for event in events if event["t"] <= until), default=None)
