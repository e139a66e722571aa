"""Promise 6 for a guest's clients: nothing that was confirmed is lost, and no read is stale."""

import bisect
import collections
import itertools
import math

from ..record import LOSSES_OF_RECORDS


def _registers(record):
    calls = collections.defaultdict(list)
    for call in record.events("write") + record.events("read"):
        calls[f"slot {call['slot']} of {call['vm']}"].append(call)
    return calls.items()


def slots_are_linearizable(record):
    """Each value is written once, so its write and reads form a zone in time (Gibbons and Korach, 1997).

    A value was certainly the slot's from the first return among those calls to the last start. Two such spans may not
    overlap, and no other value's calls may lie wholly inside one.
    """
    for register, calls in _registers(record):
        written = {0: (-math.inf, -math.inf)}
        for call in (call for call in calls if call["ev"] == "write"):
            written[call["value"]] = (call["t_call"], call["t"] if call["confirmed"] else math.inf)
        zones = dict(written)
        for read in (call for call in calls if call["ev"] == "read"):
            value = read["value"]
            possible = value in written and written[value][0] <= read["t"]
            yield possible, f"{register} gave {value} at {read['t']}, which nobody had written"
            if possible:
                zones[value] = (max(zones[value][0], read["t_call"]), min(zones[value][1], read["t"]))
        held = sorted((returned, began, value) for value, (began, returned) in zones.items() if returned < began)
        for (_, until, old), (since, _, new) in itertools.pairwise(held):
            yield until <= since, f"{register} held {new} at {since}, but still gave {old} at {until}"
        for value, (began, returned) in zones.items():
            if began <= returned and (i := bisect.bisect(held, (began,))):
                _, until, old = held[i - 1]
                yield until <= returned, f"{register} took {value} by {returned}, but still gave {old} at {until}"


def _confirmed_arrivals(record):
    """Each first report of a completion, with its migration's last arrival: an earlier one's host may have crashed.

    A store that goes back afterwards may carry the migration out again, and the report says nothing of that.
    """
    arrivals = collections.defaultdict(list)
    for run, attempt in record.arrivals():
        arrivals[attempt and attempt.migration].append(run)
    losses = [fault.healed for fault in record.faults if fault.kind in LOSSES_OF_RECORDS]
    for report in record.first_seen("COMPLETED"):
        forgotten = min((t for t in losses if t > report.t), default=math.inf)
        if runs := [run for run in arrivals[report.value["name"]] if run["t"] < forgotten]:
            yield report, runs[-1]


def no_confirmed_step_is_undone(record):
    """An answer confirms every input before its call; a report of completion confirms the arrival."""
    confirmed = collections.defaultdict(list)
    for report, run in _confirmed_arrivals(record):
        confirmed[run["vm"]].append((report.t, run["step"]))
    for vm, events in record.of_vm.items():
        inputs = []
        for event in events:
            if event["ev"] == "input":
                inputs.append(event)
            elif event["ev"] == "read" or event["ev"] == "write" and event["confirmed"]:
                earlier = (each for each in reversed(inputs) if each["t"] < event["t_call"])
                confirmed[vm] += [(event["t"], each["step"]) for each in itertools.islice(earlier, 1)]
            elif event["ev"] == "run":
                inputs = [each for each in inputs if each["sequence"] <= event["sequence"]]
                floor = max((step for t, step in confirmed[vm] if t < event["t"]), default=0)
                yield event["step"] >= floor, f"{vm} went back to step {event['step']} from {floor}, at {event['t']}"


def guests_answer_at_the_end(record):
    """On exactly one host, which is the one that the API names."""
    owners = {vm["name"]: vm["host"] for vm in record.finally_listed("ListVms", "vms")}
    for vm in record.specs:
        if not record.calls("DeleteVm", name=vm):
            hosts = [event["host"] for event in record.of_vm[vm] if event["ev"] == "hash"]
            yield hosts == [owners.get(vm)], f"{vm} answers on {hosts}, and the API says {owners.get(vm)}"


def nothing_is_left_at_the_end(record):
    """However its migrations ended, a VM has one process, which is neither tracked nor throttled."""
    for event in record.events("remains"):
        found = [(each["state"], each["tracking"], each["throttle_percent"]) for each in event["found"].values()]
        yield found == [("running", False, 0)], f"{event['vm']} has {event['found']} at the end"


def a_freed_name_has_no_copy(record):
    """Once the API no longer knows a deleted VM, none of its processes answers on any host."""
    for event in record.events("freed"):
        yield not event["found"], f"{event['vm']} was gone by {event['t']}, yet it had {event['found']}"
