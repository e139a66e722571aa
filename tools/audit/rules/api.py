"""Promise 6 for the API's clients: a change is made once, is seen on every controller, and stays."""

import collections

from ..record import FINISHED, UNKNOWN_OUTCOMES

_REFUSALS = ("INVALID_ARGUMENT", "NOT_FOUND", "ALREADY_EXISTS", "FAILED_PRECONDITION", "RESOURCE_EXHAUSTED")
_MIGRATION_ORDER = {
    "QUEUED": 0,
    "RUNNING": 1,
    "CLEANING_UP": 2,
    "COMPLETED": 3,
    "RELOCATED": 3,
    "FAILED": 3,
    "OUTCOME_LOST": 3,
}


def _changes(record):
    """The tries of each change, by key and request."""
    tries = collections.defaultdict(list)
    for call in record.events("call"):
        if (key := call["request"].get("idempotency_key")) and not call["request"].get("dry_run"):
            tries[key, call["request"].get("name")].append(call)
    return tries


def _is_refusal(call):
    return call["status"] in _REFUSALS and not call.get("overloaded")


def _fate(tries):
    """A key has one outcome, so any try that was answered settles it."""
    statuses = {call["status"] for call in tries}
    is_open = statuses & set(UNKNOWN_OUTCOMES) and not any(map(_is_refusal, tries))
    return "made" if "OK" in statuses else "unknown" if is_open else "refused"


def _never_falls(name, what, sightings, measure):
    """Whatever was shown to a call that has returned is a floor for every call that is made after that."""
    returned, highest, i = sorted(sightings, key=lambda each: each.t), None, 0
    for seen in sorted(sightings, key=lambda each: each.asked):
        while returned[i].t < seen.asked:
            highest = max(measure(returned[i].value), highest or 0)
            i += 1
        if highest is not None:
            now = measure(seen.value)
            yield now >= highest, f"{name}'s {what} fell from {highest} to {now} at {seen.t}"


def statuses_are_documented(record):
    for call in record.events("call"):
        yield call["status"] in ("OK", *_REFUSALS, *UNKNOWN_OUTCOMES), f"{call['method']}: {call['status']}"


def repeats_get_the_same_answer(record):
    first_use = {}
    for (key, _), tries in _changes(record).items():
        accepted = [call for call in tries if call["status"] == "OK"]
        if not accepted:
            continue
        method = accepted[0]["method"]
        yield first_use.setdefault(key, accepted) is accepted, f"{key} was accepted for two different requests"
        names = {call["answer"].get("name") for call in accepted}
        yield len(names) == 1, f"{method} with {key} returned {names}"
        for call in tries:
            yield not _is_refusal(call), f"{method} with {key} was accepted, and also {call['status']}"


def changes_are_made_once(record):
    """By the audit trail, and by the migrations and drains that exist at the end. A refusal makes none."""
    fates = collections.defaultdict(collections.Counter)
    for tries in _changes(record).values():
        fates[tries[0]["method"]][_fate(tries)] += 1
    entries = collections.Counter(each["call"] for each in record.finally_listed("ListAudit", "entries"))
    counts = [(method, "audit entries", entries[method]) for method in fates]
    migrations = [each for each in record.finally_listed("ListMigrations", "migrations") if not each["drain"]]
    asides = [each for each in migrations if each.get("makes_room_for")]
    counts += [("StartMigration", "migrations", len(migrations) - len(asides))]
    counts += [("StartDrain", "drains", len(record.finally_listed("ListDrains", "drains")))]
    for method, what, count in counts:
        made, unknown = fates[method]["made"], fates[method]["unknown"]
        yield made <= count <= made + unknown, f"{method}: {made} made and {unknown} unknown, but {count} {what}"


def a_name_is_given_once(record):
    """Until it is free again, however many ask at once."""
    keys = collections.defaultdict(set)
    for call in record.accepted("CreateVm"):
        keys[call["request"]["name"]].add(call["request"]["idempotency_key"])
    for name, accepted in keys.items():
        yield len(accepted) == 1, f"{name} was created for each of {accepted}"


def nothing_accepted_is_lost(record):
    for kind, get in (("migration", "GetMigration"), ("drain", "GetDrain"), ("vm", "GetVm")):
        listed = {each["name"] for each in record.finally_listed(f"List{get[3:]}s", f"{kind}s")}
        for name, sightings in record.sightings[kind].items():
            if kind == "vm" and record.calls("DeleteVm", name=name):
                yield name not in listed, f"{name} was deleted, and is still listed"
            else:
                yield name in listed, f"{name} was seen at {sightings[0].t}, and is gone at the end"
        for call in record.calls(get):
            name = call["request"]["name"]
            if call["status"] == "NOT_FOUND" and call["t"] < record.first_sent("DeleteVm", name=name):
                seen = any(each.t < call["t_call"] for each in record.sightings[kind].get(name, []))
                yield not seen, f"controller {call['controller']} did not know {name} at {call['t']}"


def reads_never_go_back(record):
    """On any controller, a read shows every change that any of them has confirmed or shown."""
    for name, seen in record.sightings["migration"].items():
        yield from _never_falls(name, "state", seen, lambda value: _MIGRATION_ORDER[value["state"]])
        yield from _never_falls(name, "attempts", seen, lambda value: value["attempts"])
        endings = {each.value["state"] for each in seen}.intersection(FINISHED)
        yield len(endings) <= 1, f"{name} both completed and failed"
    for name, seen in record.sightings["drain"].items():
        yield from _never_falls(name, "being over", seen, lambda value: value["state"] not in ("RUNNING", "PAUSED"))
    for name, seen in record.sightings["vm"].items():
        # A repeat of DeleteVm has only the name to give, once the VM is gone.
        seen = [each for each in seen if each.value["host"] or each.method != "DeleteVm"]
        yield from _never_falls(name, "epoch", seen, lambda value: int(value["epoch"]))
    for name, seen in record.sightings["host"].items():
        yield from _never_falls(name, "run", seen, lambda value: int(value["run"]))
    for call in record.accepted("UpdateMigration"):
        name, budget = call["request"]["name"], call["request"]["settings"]["pause_budget_ms"]
        for seen in (each for each in record.sightings["migration"][name] if each.asked > call["t"]):
            yield seen.value["settings"]["pause_budget_ms"] == budget, f"{name} lacked its new budget at {seen.t}"


def progress_never_falls(record):
    for kind in ("migration", "drain"):
        for name, sightings in record.sightings[kind].items():
            yield from _never_falls(name, "percent_done", sightings, lambda value: value["percent_done"])


def progress_is_full_only_when_done(record):
    """This much holds on every controller."""
    for kind, done in (("migration", {"COMPLETED", "RELOCATED"}), ("drain", {"FINISHED"})):
        for name, sightings in record.sightings[kind].items():
            for seen in sightings:
                state, percent = seen.value["state"], seen.value["percent_done"]
                yield percent == 100 if state in done else 0 <= percent < 100, f"{name} was {state} at {percent}%"


def watches_go_forward(record):
    last = {}
    for event in record.events("watched"):
        key, now = (event["stream"], event["migration"]["name"]), _MIGRATION_ORDER[event["migration"]["state"]]
        yield now >= last.get(key, 0), f"a watch took {key[1]} back to {event['migration']['state']} at {event['t']}"
        last[key] = now


def watches_miss_nothing(record):
    """A watch that shows a migration also shows the end of each that had ended before that one was asked for."""
    asked = {call["answer"]["name"]: call["request"]["idempotency_key"] for call in record.accepted("StartMigration")}
    asked = {name: record.first_sent("StartMigration", idempotency_key=key) for name, key in asked.items()}
    ends = record.endings()
    shown = collections.defaultdict(dict)
    for event in record.events("watched"):
        shown[event["stream"]][event["migration"]["name"]] = event["migration"]["state"]
    for stream, states in shown.items():
        horizon = max(asked.get(name, 0) for name in states)
        for name in (end.value["name"] for end in ends if end.t < horizon):
            yield states.get(name) in FINISHED, f"watch {stream} had {name} as {states.get(name)} after {horizon}"


def everything_settles(record):
    """Once the faults have healed: nothing is unfinished or reserved, and no program exited by itself."""
    yield bool(record.finally_listed("ListHosts", "hosts")), "the cluster gave no answer at the end"
    for trouble in record.events("trouble"):
        yield False, trouble["what"]
    for migration in record.finally_listed("ListMigrations", "migrations"):
        yield migration["state"] in FINISHED, f"{migration['name']} never ended: {migration['waiting_for']}"
    for vm in record.finally_listed("ListVms", "vms"):
        yield vm["state"] == "RUNNING", f"{vm['name']} is {vm['state']} at the end: {vm['waiting_for']}"
    for host in record.finally_listed("ListHosts", "hosts"):
        at_rest = host["state"] == "FENCED" or host["state"] == "UP" and not host["reserved_slots"]
        yield at_rest and not host["cordoned"], f"at the end: {host}"
