"""The judgement: a pure function of the record. A rule yields (held, case) for every case that it could check.

An event happened at some moment from its t0 to its t1, so one is before another only if its t1 is below that one's t0.
"""
import collections
import itertools
import json
import math
from collections.abc import Iterator

from .machines import HOSTS, VM_SLOTS

RULES = {}
OVER = ("COMPLETED", "RELOCATED", "FAILED", "FINISHED", "INCOMPLETE", "CANCELLED", "OUTCOME_LOST")
STATUSES = ("OK", "INVALID_ARGUMENT", "NOT_FOUND", "ALREADY_EXISTS", "FAILED_PRECONDITION", "RESOURCE_EXHAUSTED")
UNSURE = ("UNKNOWN", "MISSING", "DELETING")
UNKNOWN = ("UNAVAILABLE", "DEADLINE_EXCEEDED")


def rule(*promises):
    """The numbers are those of promises.md. The first is the rule's own, and the others rest on it."""
    return lambda function: RULES.setdefault(function, promises) and function


def grouped(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


class Record:
    def __init__(self, events):
        self.of = grouped(sorted(events, key=lambda event: event["t0"]), lambda event: event["ev"])
        self.calls = grouped(self.of["call"], lambda call: call["method"])
        self.kind, self.wall = {vm["id"]: vm["kind"] for vm in self.of["vm"]}, self.of["begin"][0]["wall"]
        self.losses = [{**began, "t1": ended["t1"]} for began, ended in zip(self.of["replacing"], self.of["replaced"])]
        self.changes = [call for call in self.of["call"] if "idempotency_key" in call["request"]]
        self.tries = grouped(self.changes, lambda call: call["request"]["idempotency_key"])
        # An order that was refused excuses nothing.
        self.deletions = [
            e for e in self.of["deleting"] if self.may_have_acted("etag", e["etag"], self.calls["DeleteVm"])
        ]
        self.words = [e for e in self.of["word"] if self.may_have_acted("idempotency_key", e["key"], self.changes)]
        self.creations = list(self.creations_after_a_loss())
        self.words += self.creations
        stats, gone = grouped(self.of["stat"], lambda stat: stat["pid"]), {e["pid"]: e for e in self.of["gone"]}
        killed = {pid: event["t0"] for event in reversed(self.of["killed"]) for pid in event["pids"]}
        never = {"t0": math.inf, "t1": math.inf}
        self.copies = [
            {
                **born,
                "stats": stats[pid],
                "id": max((stat["id"] for stat in stats[pid]), default=0),
                "runs": [stat for stat in stats[pid] if stat["state"] == "running"],
                "gone": gone.get(pid, never),
                "killed": killed.get(pid, math.inf),
            }
            for born in self.of["born"]
            for pid in [born["pid"]]
        ]
        self.named = grouped(self.copies, lambda copy: copy["vm"])
        # Every sighting of each migration and drain, as (call, what it showed).
        self.sightings = grouped(
            self.listed("ListMigrations") + self.listed("ListDrains"), lambda seen: seen[1]["name"]
        )

    def took_effect(self, tries):
        """True, False, or None if the answers to the tries of one key do not tell."""
        statuses = {call["status"] for call in tries}
        if "OK" in statuses:
            return True
        refused = min((call["t1"] for call in tries if call["status"] not in UNKNOWN), default=None)
        unsure = [call for call in tries if call["status"] in UNKNOWN]
        if refused and all(self.calm(min(call["t0"], refused), max(call["t1"], refused)) for call in unsure):
            return False

    def may_have_acted(self, field, value, calls):
        keys = {call["request"]["idempotency_key"] for call in calls if call["request"].get(field) == value}
        return any(self.took_effect(self.tries[key]) is not False for key in keys)

    def creations_after_a_loss(self):
        """A store that has lost a VM and its key makes it anew when the call is repeated."""
        for call in self.calls["CreateVm"]:
            first = self.tries[call["request"]["idempotency_key"]][0]
            if call["status"] in ("OK", *UNKNOWN) and not self.calm(first["t0"], call["t1"]):
                yield {**call, "ev": "creation", "id": call["request"]["spec"]["behaviour"]["seed"]}

    def answered(self, method):
        return [call for call in self.calls[method] if call["status"] == "OK"]

    def listed(self, method):
        return [(call, item) for call in self.answered(method) for item in call["reply"]]

    def calm(self, t0, t1):
        """Whether the store kept its records all that time."""
        return not any(loss["t0"] < t1 and t0 < loss["t1"] for loss in self.losses)

    def created(self, item):
        at = int(item["created_at"]) / 1000
        return at - [self.wall, *(step["wall"] for step in self.of["step"] if at - step["wall"] >= step["t0"])][-1]

    def endings(self, state):
        """The first report of each migration or drain that ended so, with no restore since it began."""
        for seen in self.sightings.values():
            for call, item in itertools.islice(((call, item) for call, item in seen if item["state"] == state), 1):
                if self.calm(self.created(item), call["t1"]):
                    yield call, item


def lives_through(copy, t0, t1):
    return copy["t1"] < t0 and t1 < min(copy["gone"]["t0"], copy["killed"])


def label(copy):
    return f"{copy['vm']}'s process {copy['pid']} on {copy['host']}"


@rule(12, 61)
def one_copy_runs(r):
    """No process runs again, or still, after another of that VM has run, while that other lives."""
    for a, b in (pair for copies in r.named.values() for pair in itertools.permutations(copies, 2)):
        if a["runs"] and b["runs"] and max(a["t0"], b["t0"]) < min(a["gone"]["t1"], b["gone"]["t1"]):
            second = next((run["t1"] for run in b["runs"] if run["t0"] > a["runs"][0]["t1"]), math.inf)
            third = next((run["t1"] for run in a["runs"] if run["t0"] > second), math.inf)
            yield not lives_through(b, third, third), f"at {third:.2f} {label(a)} ran beside {label(b)}"


@rule(17, 16, 19, 61)
def no_copy_is_ended_without_cause(r):
    """A process that has run ends only by a fault, on an operator's order, or once a successor has run."""
    ordered = {pid for event in r.of["ending"] for pid in event["pids"]}
    for copy in [copy for copy in r.copies if copy["runs"] and copy["gone"]["t1"] < copy["killed"]]:
        gone = copy["gone"]["t1"]
        orders = [e for e in r.deletions if e["id"] == copy["id"] and e["t0"] < gone]
        heirs = [
            heir
            for heir in r.named[copy["vm"]]
            if copy["t0"] < heir["t1"]
            and heir["t0"] < gone
            and heir["host"] != copy["host"]
            and heir["gone"]["t1"] > gone - 60
            and (heir["killed"] < math.inf or any(stat["state"] != "incoming" for stat in heir["stats"]))
        ]
        yield bool(orders or heirs or copy["pid"] in ordered), f"at {gone:.2f} {label(copy)} was ended"


def firm_spans(r, id, ops):
    """The stretches of time between the creations of a VM anew. No restore or operator's word may cost it a write."""
    confirmed = [op for op in ops if op["request"].startswith("write") and op["answer"] == "ok"]
    start = 0
    for creation in sorted((e for e in r.creations if e["id"] == id), key=lambda e: e["t0"]):
        yield start, creation["t0"]
        start = next((op["t0"] for op in confirmed if op["t0"] > creation["t1"]), math.inf)
    yield start, math.inf


@rule(21, 1, 2, 3, 15, 22, 61, 64, 102)
def slots_are_linearizable(r):
    """Values are unique, so a slot is linearizable unless each of two values was seen before the other was last."""
    for id, ops in grouped(r.of["guest"], lambda op: op["id"]).items():
        for start, end in firm_spans(r, id, ops):
            slots = collections.defaultdict(lambda: {"0": {"began": -1, "first": 0, "last": 0}})
            for op in [op for op in ops if op["request"] != "audit" and op["answer"] != "error not-running"]:
                verb, slot, *value = op["request"].split()
                firm = (op["answer"] or "").startswith("ok") and start < op["t0"] and op["t1"] < end
                if verb == "write":
                    slots[slot].setdefault(value[0], {"first": math.inf, "last": 0})["began"] = op["t0"]
                if firm:
                    seen = slots[slot].setdefault((value or op["answer"].split())[-1], {"first": math.inf, "last": 0})
                    seen.update(first=min(seen["first"], op["t1"]), last=max(seen["last"], op["t0"]))
            for slot, values in slots.items():
                for value, seen in [(value, seen) for value, seen in values.items() if seen["last"] > start]:
                    rivals = [
                        other
                        for other, its in values.items()
                        if other != value and seen["first"] < its["last"] and its["first"] < seen["last"]
                    ]
                    yield not rivals and seen.get("began", math.inf) < seen["first"], (
                        f"slot {slot} of VM {id} held {value} from {seen['first']:.2f} until {seen['last']:.2f}; "
                        f"it was written at {seen.get('began')}, and {rivals[:3]} came between"
                    )


@rule(101)
def guests_need_no_control_plane(r: Record) -> Iterator[tuple[bool, str]]:
    """While every controller or the whole store is away, writes are confirmed. Other faults may hit some guests."""
    blackouts = [event for event in r.of["blackout"] if not set(event["nodes"]) & set(HOSTS)]
    for away in blackouts + r.of["wrong_store"] + r.losses:
        asked = [op for op in r.of["guest"] if away["t0"] < op["t0"] < away["t1"] - 1]
        writes = [op for op in asked if op["request"].startswith("write")]
        has_storage = not any(cut["t0"] < away["t1"] and away["t0"] < cut["t1"] for cut in r.of["no_storage"])
        if has_storage and len({op["id"] for op in asked}) > VM_SLOTS:
            held = any(op["answer"] == "ok" and op["t1"] < away["t1"] for op in writes)
            yield held, f"no write was confirmed during {away}"


@rule(14)
def state_is_identical(r):
    """A VM that only its client changes has one digest in every process, until the next write."""
    for id, ops in grouped(r.of["guest"], lambda op: op["id"]).items():
        words = [e for e in r.words if e["id"] == id]
        for a, b in itertools.pairwise(op for op in ops if not op["request"].startswith("read")):
            if (
                all(op["request"] == "audit" and op["answer"].startswith("ok") for op in (a, b))
                and a["pid"] != b["pid"]
            ):
                if not any(word["t0"] < b["t1"] and a["t0"] < word["t1"] + 10 for word in words):
                    yield a["answer"].split()[3] == b["answer"].split()[3], f"VM {id} changed from {a} to {b}"


@rule(6, 5, 8)
def no_switchover_before_the_state_is_loaded(r):
    """A VM that regrows faster than it loads never moves, and a slow one runs only after its load of 1.5 s."""
    for copy in [copy for copy in r.copies if r.kind.get(copy["id"]) in ("slow", "livelocked")]:
        if any(
            lives_through(other, copy["t0"], copy["t1"]) and other["runs"] and other["runs"][-1]["t0"] > copy["t1"]
            for other in r.named[copy["vm"]]
        ):
            soonest = copy["t0"] + (1.5 if r.kind[copy["id"]] == "slow" else math.inf)
            yield not copy["runs"] or copy["runs"][0]["t1"] > soonest, f"{label(copy)} ran too soon"


@rule(29, 26)
def completed_means_moved_in_time(r):
    """The destination has had a process, and the source's ran neither after the report nor long after the deadline."""
    for call, move in r.endings("COMPLETED"):
        copies, seen = r.named[move["vm"]], [each for each in r.sightings[move["name"]] if each[0]["t0"] <= call["t0"]]
        began = min((c["t1"] for c, item in seen if item["state"] == "RUNNING"), default=math.inf)
        open_at = max([r.created(move)] + [c["t0"] for c, item in seen if item["state"] not in OVER])
        limit = min(call["t1"], began + int(move["settings"]["deadline_ms"]) / 1000 + 1)
        late = [
            run["t0"]
            for copy in copies
            if copy["host"] == move["source"] and copy["t1"] < open_at
            for run in copy["runs"]
            if run["t0"] > limit and r.calm(call["t0"], run["t1"])
        ]
        there = [
            copy
            for copy in copies
            if copy["host"] == move["destination"] and copy["t0"] < call["t1"] and copy["gone"]["t1"] > r.created(move)
        ]
        arriving = [
            stat
            for copy in there
            if copy["t1"] < open_at
            for stat in copy["stats"]
            if stat["state"] == "incoming" and stat["t0"] > call["t1"]
        ]
        yield bool(there and not late and not arriving), f"at {call['t1']:.2f} {move}; source ran at {late[-1:]}"


@rule(30, 25, 27)
def failed_means_clean(r):
    """While a failed migration is its VM's newest, no process that it began is left, and the guest is not throttled."""
    for call, move in r.endings("FAILED"):
        copies, began = r.named[move["vm"]], r.created(move)
        if max(other["name"] for other in call["reply"] if other["vm"] == move["vm"]) == move["name"]:
            undisturbed = any(
                copy["host"] == move["source"] and lives_through(copy, began, call["t1"]) for copy in copies
            )
            left = [
                label(copy)
                for copy in copies
                if copy["host"] != move["source"]
                and copy["t0"] > began
                and undisturbed
                and lives_through(copy, call["t0"], call["t1"])
            ]
            left += [
                stat
                for copy in copies
                for stat in copy["stats"]
                if stat["throttle"] and call["t1"] < stat["t0"] < call["t1"] + 0.05
            ]
            yield not left and move["failure"]["reason"] != "REASON_NONE", f"at {call['t1']:.2f} {move} left {left}"


@rule(46, 32, 38, 47)
def answers_never_go_back(r):
    """Between restores, no controller shows an older epoch or state than any has shown, or another outcome."""
    rank = {"QUEUED": 0, "RUNNING": 1, "PAUSED": 1, "CLEANING_UP": 2}
    recorded = [(call, vm) for call, vm in r.listed("ListVms") if vm["state"] != "UNRECORDED"]
    # A record from before a restore takes the epoch of the copy that it follows. An operator's adoption is in the etag.
    recorded = [(call, vm) for call, vm in recorded if vm["state"] not in UNSURE or r.calm(0, call["t1"])]
    vms = grouped(recorded, lambda seen: (seen[1]["id"], *seen[1]["etag"].split("-")[:2]))
    for name, seen in [*r.sightings.items(), *vms.items()]:
        for (a, was), (b, now) in [pair for gap in (1, 3) for pair in zip(seen, seen[gap:])]:
            if a["t1"] < b["t0"] and r.calm(a["t0"], b["t1"]):
                held = (
                    int(was["epoch"]) <= int(now["epoch"])
                    if name in vms
                    else was["state"] == now["state"]
                    if was["state"] in OVER
                    else rank[was["state"]] <= rank.get(now["state"], 3)
                )
                yield held, held or f"{a['controller']} showed {was}, and at {b['t0']:.2f} {b['controller']} {now}"


@rule(32, 33)
def outcomes_outlive_a_restore(r):
    """A restore may lose how a migration ended, but never gives it another ending."""
    for seen in grouped(r.listed("ListMigrations"), lambda seen: (seen[1]["name"], seen[1]["created_at"])).values():
        endings = {
            item["state"]: call["t0"] for call, item in seen if item["state"] in ("COMPLETED", "RELOCATED", "FAILED")
        }
        if endings and not r.calm(r.created(seen[0][1]), seen[-1][0]["t1"]):
            yield len(endings) == 1, f"migration {seen[0][1]['name']} ended as {endings}"


@rule(44)
def progress_never_falls(r):
    """Whichever controller is asked. It is 100 only for what is done."""
    for seen in r.sightings.values():
        for (a, was), (b, now) in itertools.pairwise(seen):
            if a["t1"] < b["t0"] and r.calm(a["t0"], b["t1"]):
                done = now["state"] in ("COMPLETED", "RELOCATED", "FINISHED")
                held = was["percent_done"] <= now["percent_done"] and done == (now["percent_done"] == 100)
                yield held, held or f"{a['controller']} showed {was}, and at {b['t0']:.2f} {b['controller']} {now}"


@rule(34, 45)
def moves_and_slots_are_not_shared(r):
    """A VM has one migration that may move it, to the host that was asked for. No host has more than its slots."""
    for call in r.answered("ListMigrations"):
        moving = [move["vm"] for move in call["reply"] if move["state"] in ("QUEUED", "RUNNING")]
        yield len(moving) == len(set(moving)), f"at {call['t0']:.2f} these were moving: {moving}"
    for call in r.answered("StartMigration"):
        for seen, move in r.sightings.get(call["reply"]["name"], [])[-1:]:
            if (asked := call["request"]["destination"]) and move["created_at"] == call["reply"]["created_at"]:
                yield move["destination"] in ("", asked), f"{move} was to go to {asked}"
    for call, host in r.listed("ListHosts"):
        if r.calm(0, call["t1"]):  # After a restore, records follow the VMs wherever those are.
            yield host["vms"] + host["reserved_slots"] <= VM_SLOTS, f"at {call['t0']:.2f}: {host}"


@rule(59)
def a_wrong_store_takes_no_change(r):
    for wrong in r.of["wrong_store"]:
        for call in [call for call in r.changes if wrong["t0"] < call["t0"] and call["t1"] < wrong["t1"]]:
            repeated = r.tries[call["request"]["idempotency_key"]][0]["t0"] < wrong["t0"]
            yield call["status"] in UNKNOWN or repeated, str(call)


@rule(71)
def only_operators_change_anything(r):
    for event in r.of["intrusion"]:
        yield event["status"] != "OK", str(event)
    for _, entry in r.listed("ListAudit"):
        yield entry["caller"] == "operator:all", str(entry)


@rule(31, 33)
def what_is_over_stays_over(r):
    """No settings are taken once a migration was seen cleaning up or over, and no attempt is opened after a cancel."""
    for call in r.answered("CancelMigration") + r.answered("UpdateMigration"):
        first_try = min(c["t0"] for c in r.calls[call["method"]] if c["request"] == call["request"])
        seen = [
            (c, item)
            for c, item in r.sightings.get(call["request"]["name"], [])
            if r.calm(min(c["t0"], first_try), max(c["t1"], call["t1"]))
        ]
        yield not any(
            c["t1"] < first_try and item["state"] not in ("QUEUED", "RUNNING")
            if "settings" in call["request"]
            else item["attempts"] > call["reply"]["attempts"]
            for c, item in seen
        ), str(call)


@rule(48, 47, 49, 53)
def changes_are_made_once(r):
    """A key has one outcome. The audit trail has each confirmed change, and none that was refused."""
    trail = collections.Counter(entry["call"] for _, entry in r.listed("ListAudit"))
    fences = sum("fence" in command["words"] for command in r.of["command"])  # The command line has its own keys.
    least, most = collections.Counter(), collections.Counter(FenceHost=fences)
    for call in r.of["call"]:
        yield call["status"] in STATUSES + UNKNOWN, f"{call['method']} had the status {call['status']}"
    for key, calls in r.tries.items():
        method, answered = calls[0]["method"], [call for call in calls if call["status"] not in UNKNOWN]
        for a, b in itertools.pairwise(answered):
            if r.calm(a["t0"], max(a["t1"], b["t1"])):
                outcomes = {(call["status"], call.get("reply", {}).get("name")) for call in (a, b)}
                yield len(outcomes) == 1, f"{key} had two outcomes: {a} and {b}"
        calm = r.calm(calls[0]["t0"], math.inf)
        least[method] += bool(r.took_effect(calls) and calm and method != "UndrainHosts")
        most[method] += r.took_effect(calls) is not False
    for method in trail + least if r.answered("ListAudit") else []:
        yield (least[method] <= trail[method] or trail.total() == 1000) and trail[method] <= most[method], (
            f"the audit trail has {trail[method]} of {method}, and not from {least[method]} to {most[method]}"
        )


@rule(40, 38)
def empty_means_empty(r):
    """A finished drain's hosts run nothing of before it. A safe host has no process, until someone lifts a cordon."""
    for call, drain in r.endings("FINISHED"):
        left = [
            label(copy)
            for copy in r.copies
            if copy["host"] in drain["selector"]["hosts"]
            and copy["t1"] < r.created(drain)
            and copy["runs"]
            and copy["runs"][-1]["t0"] > call["t1"]
            and r.calm(copy["t0"] - 30, copy["runs"][-1]["t1"])
        ]
        yield not left, f"at {call['t1']:.2f} drain {drain['name']} was finished, and left {left}"
    for call, host in [seen for seen in r.listed("ListHosts") if seen[1]["safe_to_reboot"]]:
        ends = [
            c["t0"]
            for c in r.calls["UndrainHosts"]
            if host["name"] in c["request"]["selector"].get("hosts", host["name"])
            and c["t1"] + 20 * (c["status"] in UNKNOWN) > call["t0"]
        ]
        until = min([math.inf, *ends, *(loss["t0"] for loss in r.losses if loss["t1"] > call["t0"])])
        found = [
            label(copy)
            for copy in r.copies
            if copy["host"] == host["name"] and call["t1"] < until and lives_through(copy, until, call["t1"])
        ]
        yield not found, f"at {call['t1']:.2f} {call['controller']} called {host['name']} safe, with {found}"


@rule(47, 3, 46, 50, 60)
def vms_come_and_go_as_asked(r):
    """A VM is listed from its creation until its deletion, and its name is not free while it has a process."""
    for made in r.answered("CreateVm"):
        id = made["request"]["spec"]["behaviour"]["seed"]
        deleted = min([math.inf] + [event["t0"] for event in r.deletions if event["id"] == id])
        copies = [copy for copy in r.copies if copy["id"] == id]
        for call in r.answered("ListVms"):
            if (
                made["t1"] < call["t0"]
                and r.calm(made["t0"], call["t1"])
                and id not in [vm.get("id") for vm in call["reply"]]
            ):
                left = [label(copy) for copy in copies if lives_through(copy, call["t0"], call["t1"])]
                yield deleted < call["t1"] and not left, f"at {call['t0']:.2f} VM {id} was not listed; it had {left}"
        lost = any(loss["back_to"] < made["t1"] for loss in r.losses if loss["t1"] > made["t0"])
        yield id in r.of["settled"][-1]["ids"] or deleted < math.inf or lost, f"VM {id} is gone at the end"


@rule(23)
def guests_answer_soon_after_the_last_heal(r):
    """Within 3 s, and the time between a client's calls. Not after a restore, which may need an operator."""
    answers = grouped((op for op in r.of["guest"] if (op["answer"] or "").startswith("ok")), lambda op: op["id"])
    made = {call["request"]["spec"]["behaviour"]["seed"]: call["t1"] for call in reversed(r.answered("CreateVm"))}
    for before, lull in itertools.pairwise(r.of["begin"] + r.of["settled"]):
        heals = [e["t1"] for e in r.of["heal"] + r.of["wrong_store"] if before["t1"] < e["t1"] < lull["t1"]]
        if heals and not lull["away"] and r.calm(before["t0"], lull["t1"]):
            healed, spared = max(heals), {e["id"] for e in r.deletions}
            for id in [id for id in lull["ids"] if made.get(id, math.inf) < healed and id not in spared]:
                after = min([lull["t1"]] + [op["t1"] for op in answers[id] if op["t1"] > healed]) - healed
                yield after < 3.3, f"VM {id} answered {after:.1f} s after the last fault healed at {healed:.2f}"


@rule(37, 4, 13, 19, 20, 57, 62, 67, 70)
def everything_settles(r):
    """Every VM serves again, first with one host away; no program exits by itself; a rollback is noticed."""
    for event in r.of["settled"] + r.of["exit"] + r.of["replaced"]:
        yield not event.get("open") and event["ev"] != "exit" and event.get("noticed", True), str(event)


def judge(events):
    record = Record(events)
    return {function: list(function(record)) for function in RULES}


def report(events, out):
    summary = {}
    for function, cases in judge(events).items():
        broken, numbers = [case for held, case in cases if not held], " ".join(f"P{n}" for n in RULES[function])
        summary[function.__name__] = {"promises": numbers, "cases": len(cases), "broken": broken}
        print(f"{'BROKEN' if broken else 'held':6} {len(cases):6} {function.__name__} ({numbers})")
        print(*(f"         {case[:900]}\n" for case in broken[:4]), sep="", end="")
    with open(f"{out}/summary.json", "w") as file:
        json.dump(summary, file, indent=1)
    return int(any(each["broken"] for each in summary.values()))
