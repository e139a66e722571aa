"""Rules on the API."""

import itertools
from collections.abc import Iterator
from typing import Any

from .. import Item
from ..record import EVER, OVER, UNKNOWN, Record, grouped
from .common import REFUSALS, Cases, accepted, in_order, known_from, rule, said, who
from .revocations import holder


@rule(48, 49, 71)
def a_key_has_one_outcome(r: Record) -> Cases:
    for change in r.all_changes:
        outcomes = {(a["status"], a.get("reply", {}).get("name")) for a in change["answers"]}
        ids = {a.get("reply", {}).get("id") or a.get("reply", {}).get("lease") for a in change["answers"]} - {None}
        yield len(outcomes) <= 1 and len(
            ids
        ) <= 1, f"{said(change)}: {[(a['status'], a.get('said'), round(a['t0'], 2)) for a in change['answers']]}"
        if any("pending" in each for each in change["tries"]):
            yield change["status"] in ("OK", "UNKNOWN"), f"{said(change)} was called stored, and was {change['status']}"
        viewer = change["who"].startswith("viewer")
        for each in change["tries"]:
            allowed = ("PERMISSION_DENIED",) if viewer else ("OK", *REFUSALS)
            yield each["status"] in allowed + UNKNOWN, f"{said(each)}: {each['status']} {each.get('said')}"


@rule(53, 47, 48, 49, 94)
def the_audit_trail_is_whole(r: Record) -> Cases:
    entries = grouped(r.final["entries"], lambda entry: (entry["call"], entry.get("caller")))
    asked = grouped(sum(r.changes.values(), []), lambda c: (c["method"], c["who"].replace("-", ":")))
    unrecorded = {key for key in entries if key[0] == "CreateCluster" or key[1] == "operator:zone"}
    for key in (set(entries) | set(asked)) - unrecorded:
        sure = [c for c in asked[key] if c["sure"] and (key[0] != "TakeRolloutHost" or c["reply"].get("host"))]
        yield len(sure) <= len(entries[key]) <= len(
            asked[key]
        ), f"{key}: {len(sure)} accepted, {len(entries[key])} audited"
        for flag, word in [("budget", "own budgets"), ("emergency", "an emergency")]:
            used = sum(bool(c["request"].get("overrides", {}).get(flag)) for c in sure)
            yield used <= sum(word in e.get("subject", "") for e in entries[key]), f"{key}: an override is not audited"
    place = {e["subject"].split()[0]: i for i, e in enumerate(r.final["entries"]) if e["call"] == "StartMigration"}
    starts = [c for c in r.changes["StartMigration"] if c["reply"].get("name") in place]
    for a, b in in_order(starts):
        yield place[a["reply"]["name"]] > place[b["reply"]["name"]], f"the trail has {said(a)} after {said(b)}"
        yield a["reply"]["name"] < b["reply"]["name"], f"by their names, {said(a)} is after {said(b)}"


@rule(46, 32, 44, 38, 1)
def answers_never_go_back(r: Record) -> Cases:
    rising = {
        "vms": ["epoch"],
        "hosts": ["run"],
        "migrations": ["attempts", "percent_done"],
        "drains": ["percent_done"],
    }
    for kind in [*rising, "rollouts"]:
        for name, views in r.views[kind].items():
            for a, b in in_order(views):
                fields = [f for f in rising.get(kind, []) if b.get(f, 0) < a.get(f, 0) and b["state"] != "DELETING"]
                final = a["state"] == "DELETING" if kind == "vms" else a["state"] in OVER
                fields += ["state"] * (a["state"] != b["state"] and (final or b["state"] == "QUEUED"))
                yield not fields, fields and f"{name}: {[(f, a.get(f), b.get(f)) for f in fields]} at {b['t0']:.2f} by {b['by']}"


def settings_written(r: Record) -> Iterator[tuple[Any, Item, Any]]:
    """(what was set, the change, its value) for every setting that is a plain register."""
    for change in r.changes["SetHostLabels"]:
        values = {**change["request"].get("set", {}), **dict.fromkeys(change["request"].get("remove", []))}
        for host, (key, value) in itertools.product(change["request"]["selector"]["hosts"], values.items()):
            yield ("hosts", host, "labels", key), change, value
    for change in r.changes["SetHostBandwidth"]:
        request, field = change["request"], "cap_bytes_per_s"
        yield ("hosts", request["selector"]["hosts"][0], "link", field), change, request["bandwidth"][field]
    for field in ("cap_bytes_per_s", "parallel", "per_host", "per_rack"):
        for change in [c for c in r.changes["UpdateDrain"] if field in c["request"]]:
            yield ("drains", change["request"]["name"], "limits", field), change, change["request"][field] or None
        for change in [c for c in r.changes["StartDrain"] if c["sure"]]:
            first = {**change, "method": "CreateVm", "t0": -1, "t1": -1}  # It comes before any other.
            yield ("drains", change["reply"]["name"], "limits", field), first, change["request"].get("limits", {}).get(
                field
            )
    for (vm, field), writes in list(r.policy_writes.items()):
        for write in writes:
            yield ("vms", vm, "policy", field), write, write["value"]


@rule(46, 47, 49)
def settings_read_as_written(r: Record) -> Cases:
    removed = {c["request"]["name"] for c in r.changes["RemoveHost"]}
    for (kind, name, part, key), written in grouped(settings_written(r), lambda each: each[0]).items():
        writes = [{**change, "value": value} for _, change, value in written]
        since = known_from(writes) if kind == "drains" else -EVER  # Its start may be unanswered, or a rollout's.
        writes += [{"value": None, "t0": -EVER, "t1": -EVER, "sure": True}] * (kind != "vms")
        for view in [v for v in r.views[kind][name] if v["t0"] > since and name not in removed]:
            value, allowed = view.get(part, {}).get(key) or None, r.possible(writes, view["t0"], view["t1"])
            held = any(value == write["value"] for write in allowed)
            yield held, held or f"{key} of {name} was {value} at {view['t0']:.0f}, after {[w['value'] for w in allowed]}"


def left_by_a_restore(r: Record, call: Item, loss: float) -> bool:
    """A restore pauses drains, and keeps revocations."""
    name, method = call["request"].get("name"), call["method"]
    if method == "RevokeCertificate":
        orders = [c for c in accepted(r, method, "LiftRevocation") if c["request"]["name"] == name]
        never = {"method": "", "t0": -EVER, "t1": -EVER, "sure": True}
        return {c["method"] for c in r.possible([never, *orders], loss, call["t0"])} == {method}
    return bool(method == "PauseDrain")


def changed_nothing(r: Record, call: Item, loss: float) -> bool:
    """What it asks for was so already, by the last look between the restore and its first try since the loss."""
    name, method, key = call["request"].get("name"), call["method"], call["request"]["idempotency_key"]
    restored = min([e["t0"] for e in r.of["restored"] if e["t0"] > loss], default=EVER)
    tried = min(c["t0"] for c in r.of["call"] if c["request"].get("idempotency_key") == key and c["t1"] > loss)
    looks = [c for c in r.of["call"] + r.of["admission"] if restored < c["t0"] and c["t1"] < tried]
    if method == "RevokeCertificate":
        seen = [
            c["status"] != "OK"
            for c in looks
            if c["ev"] == "admission" and holder(c) == name and c["status"] not in UNKNOWN
        ]
    else:
        wanted = {"PauseDrain": "PAUSED", "ResumeDrain": "RUNNING", "CancelDrain": "CANCELLED"}.get(method)
        drains = [d for c in looks if c["method"] == "ListDrains" for d in c.get("reply", {}).get("drains", [])]
        seen = [drain["state"] == wanted for drain in drains if drain["name"] == name]
    return bool(seen[-1]) if seen else left_by_a_restore(r, call, loss)


@rule(66)
def late_requests_are_refused(r: Record) -> Cases:
    subjects = [(what, change) for what, change, _ in settings_written(r) if change["method"] != "CreateVm"]
    for method in ("PauseRollout", "ResumeRollout", "StartRollout"):
        subjects += [("rollouts", change) for change in r.changes[method]]
    for method in ("StartMigration", "RestartVm"):
        subjects += [((method, change["decided"]["id"]), change) for change in r.changes[method]]
    subjects += [(("max_hosts", c["request"]["name"]), c) for c in r.changes["UpdateRollout"]]
    subjects += [("fencing", change) for change in r.changes["SetFencing"]]
    for pairs in grouped(subjects, lambda each: each[0]).values():
        for late, other in itertools.permutations([change for _, change in pairs if change["sure"]], 2):
            overtaken = late["decided"]["t1"] < other["t0"] and other["t1"] < late["t0"]
            yield not overtaken, overtaken and f"{said(late)} was decided before {said(other)}, and undid it"
    # A late pause or resume that asks for what is so already is accepted. It must not be one that changes the state.
    for changes in grouped(r.changes["PauseDrain"] + r.changes["ResumeDrain"], lambda c: c["request"]["name"]).values():
        for late, other in itertools.permutations([change for change in changes if change["sure"]], 2):
            if late["decided"]["t1"] < other["t0"] and other["t1"] < late["t0"]:
                rivals = [c for c in changes if c is not late]
                so_already = late["method"] in [c["method"] for c in r.possible(rivals, late["t0"], late["t1"])]
                yield so_already, f"{said(late)} was decided before {said(other)}, and undid it"
    losses = [e for e in r.of["restoring"] if not e.get("stormy")]
    spans = [
        (max(c["t1"] for c in r.of["command"] if "backup" in c["words"] and c["t1"] < e["t0"]), e["t0"]) for e in losses
    ]
    for (backup, loss), call in itertools.product(spans, [c for c in r.of["call"] if c.get("decided")]):
        if backup < call["decided"]["t0"] and call["decided"]["t1"] < loss < call["t0"] - 1:
            nothing = call["method"] == "TakeRolloutHost" and not call.get("reply", {}).get("host")
            nothing |= call["status"] == "OK" and changed_nothing(r, call, loss)
            yield call["status"] != "OK" or nothing, f"{said(call)} was accepted, though a restore lost its etag"


@rule(47, 50, 3)
def vms_come_and_go_as_asked(r: Record) -> Cases:
    made = {change["vm_id"]: change for change in r.changes["CreateVm"]}
    deleted = grouped(r.changes["DeleteVm"], lambda change: change["decided"]["id"])
    for call in [call for call in r.ok["ListVms"] if call.get("snapshot")]:
        listed, when = {vm.get("id"): vm for vm in call["reply"].get("vms", [])}, f"at {call['t0']:.0f}"
        yield set(listed) <= set(made), f"VMs {[listed[i] for i in set(listed) - set(made)]} were never created, {when}"
        for vm, change in made.items():
            if change["sure"] and change["t1"] < call["t0"] and vm not in listed:
                yield any(c["t0"] < call["t1"] for c in deleted[vm]), f"VM {vm} is gone {when}"
                left = [c for c in r.named[change["request"]["name"]] if c["id"] == vm and c["end0"] > call["t1"] + 0.1]
                yield not left, left and f"{who(left[0])} outlived its record"
            elif vm in listed and any(c["sure"] and c["t1"] < call["t0"] for c in deleted[vm]):
                yield listed[vm]["state"] == "DELETING", f"VM {vm} was deleted, and is {listed[vm]['state']} {when}"


@rule(63, 78)
def right_records_never_disagree(r: Record) -> Cases:
    for views in [*r.views["vms"].values(), *r.views["unrecorded"].values()]:
        for vm in views:
            yield vm["state"] not in ("MISSING", "UNRECORDED"), f"{vm['name']} was {vm['state']} at {vm['t0']:.0f}"


@rule(52)
def pages_give_every_item(r: Record) -> Cases:
    for listing in [each for each in r.listings if each["kind"] in r.views]:
        kind, names = listing["kind"], [item["name"] for item in listing["items"] if item["state"] != "UNRECORDED"]
        yield len(names) == len(set(names)), f"the pages of {kind} at {listing['t0']:.2f} repeat an item"
        for views in [views for views in r.views[kind].values() if views]:
            there = views[0]["t1"] < listing["t0"] and views[-1]["t0"] > listing["t1"]
            if there and not any(v["state"] in ("DELETING", "REMOVED") for v in views if kind in ("vms", "hosts")):
                yield views[0]["name"] in names, f"the pages of {kind} at {listing['t0']:.2f} lack {views[0]['name']}"


def read_something_later(migration: Item, items: list[Item], by_name: dict[str, Item]) -> bool:
    """A watch gives changes in their order. What was over before its first message may be from its opening list."""
    over = min(migration["ended"], migration["finished"] + 3)
    return any(
        other["created"] > over or item["state"] in OVER and other["finished"] > max(over, items[0]["t1"])
        for item in items
        if (other := by_name.get(item["name"]))
    )


@rule(52)
def watches_miss_no_ending(r: Record) -> Cases:
    told, by_name = grouped(r.of["watched"], "number"), {m["name"]: m for m in r.migrations}
    for stream in [s for s in r.of["stream"] if s["method"] == "WatchMigrations" and s["t1"] < r.restored]:
        heard, wanted = grouped(told[stream["number"]], "name"), stream["request"]
        for a, b in [pair for items in heard.values() for pair in itertools.pairwise(items)]:
            yield a["attempts"] <= b["attempts"] and (a["state"] not in OVER or a["state"] == b["state"]), f"{a}, {b}"
        # A client that was still reading in its last second may have had a backlog. One that was not has had everything.
        is_idle = all(e["t1"] < stream["t1"] - 1 for e in told[stream["number"]])
        is_idle &= sum(stream["t1"] - 1 < c["t0"] and c["t1"] < stream["t1"] for c in r.calls) > 9  # The recorder ran.
        is_idle &= any(0 <= stream["t1"] - stream["t0"] - patience < 0.15 for patience in (2, 6, 15))
        newest = max([name for name in heard if heard[name]], default="")
        if stream["status"] == "DEADLINE_EXCEEDED" and all(
            f["nodes"][0].startswith("host") for f in r.faults(stream["t0"] - 8, stream["t1"])
        ):
            for m in r.migrations:
                hosts = [m["source"], m.get("destination", ""), *m.get("earlier_hosts", [])]
                if (wanted.get("host") in hosts or wanted.get("vm") == m["vm"]) and m["finished"] < stream["t1"] - 3:
                    ended = any(item["state"] in OVER for item in heard[m["name"]])
                    unread = not is_idle and (m["name"] > newest or m["finished"] > stream["t0"])
                    unread = unread and not read_something_later(m, told[stream["number"]], by_name)
                    yield ended or unread or stream["t1"] - stream[
                        "t0"
                    ] < 1, f"the watch {stream} missed the end of {m['name']}"


@rule(49)
def bad_requests_are_refused(r: Record) -> Cases:
    for call in [call for call in r.of["bad_request"] if call["status"] not in UNKNOWN]:
        yield call["status"] == call["expected"], f"{said(call)}: {call['status']} {call.get('said')}"


@rule(54)
def a_removed_host_held_no_vm(r: Record) -> Cases:
    for change in [c for c in r.changes["RemoveHost"] if c["sure"]]:
        held = [
            who(c)
            for c in r.on[change["request"]["name"]]
            if c["runs"] and c["runs"][0]["t1"] < change["t0"] and change["t1"] < c["runs"][-1]["t0"]
        ]
        yield not held, f"{said(change)} was accepted beside {held}"


@rule()
def a_vm_is_not_deleted_under_an_operators_migration(r: Record) -> Cases:
    asked = grouped([c for c in r.changes["StartMigration"] if c["sure"]], lambda c: c["decided"]["id"])
    for change in [c for c in r.changes["DeleteVm"] if c["sure"]]:
        for start in [c for c in asked[change["decided"]["id"]] if c["t1"] < change["t0"]]:
            later = [v for v in r.views["migrations"][start["reply"]["name"]] if v["t0"] > change["t1"]]
            yield all(v["state"] not in ("QUEUED", "RUNNING") for v in later), f"{said(change)} beside {said(start)}"
