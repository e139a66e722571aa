"""Rules on rollouts and policies."""

import itertools
import re

from .. import Item
from ..record import EVER, OVER, Record, grouped, meets
from .calls import settings_written
from .common import Cases, in_order, rule, said, who

ONE_TRY = 60  # Of a rollout, to empty a host. Its migrations have a deadline of 40 s.
VM_CANNOT_MOVE = re.compile("VM .* cannot move: (?!no host that could take it has|the only room is in another pool)")


@rule(91)
def a_worker_has_an_empty_host_alone(r: Record) -> Cases:
    leases = [lease for lease in r.of["lease"] if lease["t0"] < lease["t1"]]
    for lease in leases:
        host, what = (
            lease["host"],
            f"{lease['worker']} held {lease['host']} from {lease['t0']:.2f} to {lease['t1']:.2f}",
        )
        for copy in r.on[host]:
            yield not (copy["t1"] < lease["t1"] and lease["t0"] < copy["end0"]), f"{what}, beside {who(copy)}"
        for view in [v for v in r.views["hosts"][host] if lease["t0"] < v["t0"] and v["t1"] < lease["t1"]]:
            yield view.get("cordoned") and not view.get("vms"), f"{what}, and it was in service"
        for other in [other for other in r.of["lease"] if other["host"] == host and other is not lease]:
            yield not lease["t0"] < other["t0"] < lease["t1"], f"{what}, and {other['worker']} from {other['t0']:.2f}"


def out(counts: Item) -> int:
    return int(counts.get("emptying", 0) + counts.get("ready", 0))


def updates_of(r: Record, rollout: str) -> list[Item]:
    return [c for c in r.changes["UpdateRollout"] if c["request"]["name"] == rollout]


@rule(92)
def a_rollout_keeps_its_limits(r: Record) -> Cases:
    """A lower limit takes nothing back, so the next rule judges a window that has been narrowed."""
    for name, views in r.views["rollouts"].items():
        first = [c["request"]["limits"]["max_hosts"] for c in r.changes["StartRollout"] if c["request"]["name"] == name]
        updates = updates_of(r, name)
        for view in [view for view in views if "limits" in view]:
            later = [c["request"]["max_hosts"] for c in updates if c["t0"] < view["t1"]]
            if "zone" not in view:  # A cell's limit keeps changing, and zones.py judges their sum.
                widest = max(first + later) if later else view["limits"]["max_hosts"]
                yield out(view.get("counts", {})) <= widest, f"{name} had too many out at {view['t0']:.0f}"
            for rack in view.get("racks", []):
                most = view["limits"].get("max_per_rack", EVER)
                yield out(
                    rack.get("counts", {})
                ) <= most, f"{name} had too many of {rack['name']} out at {view['t0']:.0f}"
        resumes = [c for c in r.changes["ResumeRollout"] if c["request"]["name"] == name]
        repairs = [c for c in r.changes["ReportRolloutHost"] if "lease" not in c["request"]]
        for take in [
            c for c in r.changes["TakeRolloutHost"] if c["reply"].get("host") and c["request"]["rollout"] == name
        ]:
            for view in [v for v in views if v["t1"] < take["t0"] and v["state"] != "RUNNING"][-1:]:
                undone = resumes + repairs * (view["state"] == "HALTED")
                yield any(
                    meets(c, view["t0"], take["t1"]) for c in undone
                ), f"{name} was {view['state']} at {said(take)}"
    for call in r.ok["ListRollouts"]:
        going = [each["name"] for each in call["reply"].get("rollouts", []) if each["state"] not in OVER]
        yield len(going) <= 1, f"{going} were unfinished together"


@rule(92)
def no_host_is_begun_under_an_old_limit(r: Record) -> Cases:
    """From the answer to a change until the next change, a window that is over the limit can only lose hosts."""
    for name, views in r.views["rollouts"].items():
        updates = updates_of(r, name)
        for update in [c for c in updates if c["sure"]]:
            most, taken = update["request"]["max_hosts"], update["reply"].get("places_taken", 0)
            until = min([c["t0"] for c in updates if c is not update and c["t1"] >= update["t0"]], default=EVER)
            since = [view for view in views if "limits" in view and update["t1"] < view["t0"] and view["t1"] < until]
            for view in since:
                limit, count = view["limits"]["max_hosts"], out(view.get("counts", {}))
                what = f"{name} had {count} out of {limit} at {view['t0']:.2f}, after {said(update)} counted {taken}"
                yield limit == most and count <= max(most, taken), what
            for a, b in in_order([view for view in since if "hosts" in view]):
                before, after = ({h["name"] for h in v["hosts"] if h["state"] in ("EMPTYING", "READY")} for v in (a, b))
                yield len(after) <= most or after <= before, f"{name} began {after - before} by {b['t1']:.2f}"


@rule(93)
def a_finished_rollout_has_maintained_every_host(r: Record) -> Cases:
    removed = {c["request"]["name"] for c in r.changes["RemoveHost"]}
    for start in r.changes["StartRollout"]:
        name, selector = start["request"]["name"], start["request"].get("selector", {"hosts": list(r.rack)})
        hosts = selector.get("hosts", []) + [host for host in r.rack if r.rack[host] in selector.get("racks", [])]
        reports = [c for c in r.changes["ReportRolloutHost"] if c["request"]["rollout"] == name]
        for view in [view for view in r.views["rollouts"][name] if view["state"] == "FINISHED"][:1]:
            done = {c["request"]["host"] for c in reports if c["request"]["state"] == "DONE" and c["t0"] < view["t1"]}
            yield set(hosts) - removed <= done, f"{name} finished without {set(hosts) - done}"
        for report in [c for c in reports if c["sure"] and c["request"]["state"] == "DONE"]:
            for lease in [e for e in r.of["lease"] if (e["rollout"], e["host"]) == (name, report["request"]["host"])]:
                yield lease["asked"] < report["t1"], f"{lease['host']} was taken again after {said(report)}"


@rule(94)
def a_vms_own_budget_holds(r: Record) -> Cases:
    for m in r.migrations:
        for view in [v for v in r.views["migrations"][m["name"]] if not v.get("overrides", {}).get("budget")]:
            when = (view["t0"] - 1, view["t1"]) if view["state"] == "RUNNING" else (m["created"] - 0.1, m["ended"])
            if view["state"] == "RUNNING" and r.faults(view["t0"] - 8, view["t1"]):
                when = (m["created"] - 0.1, view["t1"])
            settings = {"max_guest_loss_ms": max(1000, 3 * view["settings"]["pause_budget_ms"]), **view["settings"]}
            for field in ("pause_budget_ms", "max_guest_loss_ms") if view["t0"] < m["finished"] + 2 else ():
                limit = "longest_pause_ms" if view.get("method") == "METHOD_LONG_PAUSE" else field
                own = max(value or EVER for value in r.policy(r.vm_of(m), limit, *when))
                yield settings[
                    field
                ] <= own, f"{m['name']} ({view['state']}) had {field} {settings[field]}, and {m['vm']} asks for {own}"


@rule(95)
def groups_stay_apart(r: Record) -> Cases:
    for call in r.ok["ListVms"]:
        vms = [
            vm for vm in call["reply"].get("vms", []) if vm.get("policy", {}).get("group") and vm["state"] != "DELETING"
        ]
        for a, b in itertools.combinations(vms, 2):
            if a["policy"]["group"] == b["policy"]["group"]:
                racks = "spread" in {**a["policy"], **b["policy"]}
                places = {r.rack.get(vm["host"]) if racks else vm["host"] for vm in (a, b)}
                yield len(places) == 2, f"{a['name']} and {b['name']} shared {places} at {call['t0']:.0f}"


@rule(34)
def vms_stay_in_their_pool(r: Record) -> Cases:
    writes = grouped(
        [(what[1], {**c, "value": v}) for what, c, v in settings_written(r) if what[3] == "pool"], lambda w: w[0]
    )
    for m in [m for m in r.migrations if m["state"] in ("COMPLETED", "RELOCATED")]:
        first = [{"value": None, "t0": -EVER, "t1": -EVER, "sure": True}]
        pools = [
            {w["value"] for w in r.possible(first + [w for _, w in writes[m[end]]], m["created"] - 0.1, m["ended"])}
            for end in ("source", "destination")
        ]
        yield pools[0] & pools[1], f"{m['name']} went from pool {pools[0]} to {pools[1]}"


@rule(96)
def notice_and_windows_are_kept(r: Record) -> Cases:
    """Notice is the time for which the VM was shown with a planned move, of any cause, on its present host."""
    for m in r.migrations:
        urgent = [  # Such a drain also lets an operator's queued migration go.
            name
            for host, name, t0, t1 in r.cordons
            if host == m["source"] and t0 - 1 < m["begun"] and m["started"] < t1 + 1
            if any(view.get("overrides", {}).get("emergency") for view in r.views["drains"].get(name, []))
        ]
        if m.get("attempts") and not m.get("overrides", {}).get("emergency") and not urgent and (vm := r.vm_of(m)):
            span = m["started"] - 0.5, m["begun"]
            if notice := min(value or 0 for value in r.policy(vm, "notice_ms", *span)) / 1000:
                before = [view for view in r.views["vms"][vm] if view["t1"] < m["started"]]
                unwarned = [v["t0"] for v in before if not {"planned_move", "migration"} & set(v)]
                elsewhere = [v["t0"] for v in before if v.get("host") != m["source"] and "migration" not in v]
                for why, times in [("no move was planned", unwarned), ("it was on another host", elsewhere)]:
                    had = m["begun"] - max(times, default=-EVER)
                    yield had > notice - 1.5, f"{m['name']} began by {m['begun']:.2f}, {had:.2f} s after {why}; notice {notice} s"
            if all(windows := r.policy(vm, "window", *span)):
                yield any(window["minutes"] == 60 for window in windows), f"{m['name']} began outside its window"


@rule(41)
def only_a_report_returns_a_taken_host(r: Record) -> Cases:
    """A host that leaves a selection by labels is not returned either, once a worker has had it."""
    for take in [c for c in r.changes["TakeRolloutHost"] if c["reply"].get("host")]:
        rollout, host = take["request"]["rollout"], take["reply"]["host"]
        reports = [
            c
            for c in r.changes["ReportRolloutHost"]
            if (c["request"]["rollout"], c["request"]["host"]) == (rollout, host)
        ]
        done = min([c["t0"] for c in reports if c["request"]["state"] == "DONE"], default=EVER)
        for view in [v for v in r.views["hosts"][host] if take["t1"] < v["t0"] and v["t1"] < done]:
            owners = [cordon["owner"] for cordon in view.get("cordons", [])]
            yield f"rollout:{rollout}" in owners, f"{host} lacked its cordon at {view['t0']:.0f}, after {said(take)}"


@rule(91)
def only_the_present_lease_counts(r: Record) -> Cases:
    takes = [c for c in r.changes["TakeRolloutHost"] if c["reply"].get("host")]
    granted = {take["reply"]["lease"]: take for take in takes}
    for call in r.ok["RenewRolloutLease"] + [c for c in r.changes["ReportRolloutHost"] if c["sure"]]:
        place = call["request"]["rollout"], call["request"]["host"]
        if own := granted.get(call["request"].get("lease")):
            rivals = [t for t in takes if (t["request"]["rollout"], t["reply"]["host"]) == place]
            yield not any(
                own["t1"] < t["t0"] and t["t1"] < call["t0"] for t in rivals
            ), f"{said(call)} had an old lease"
        else:
            held = [e for e in r.of["lease"] if (e["rollout"], e["host"]) == place]
            yield not any(e["t0"] < call["t0"] and call["t1"] < e["t1"] for e in held), f"{said(call)} passed a lease"


@rule()
def a_migrations_priority_is_its_vms_plus_its_own(r: Record) -> Cases:
    for change in [c for c in r.changes["StartMigration"] if c["sure"] and not c["request"]["overrides"]["emergency"]]:
        own = r.policy(change["decided"]["id"], "priority", change["t0"], change["t1"])
        due, shown = [change["request"]["priority"] + (value or 0) for value in own], change["reply"].get("priority", 0)
        under_emergency = shown > 2000 and any(v.get("overrides", {}).get("emergency") for v in r.final["drains"])
        yield shown in due or under_emergency, f"{said(change)} got priority {shown}, and not one of {due}"


@rule()
def a_planned_move_names_what_is_unfinished(r: Record) -> Cases:
    """With 3 s of grace."""
    over = {
        f"{kind[:-1]} {name}": min([view["t1"] for view in views if view["state"] in OVER], default=EVER)
        for kind in ("drains", "rollouts", "migrations")
        for name, views in r.views[kind].items()
    }
    for view in [v for v in itertools.chain(*r.views["vms"].values()) if "planned_move" in v and v["t1"] < r.last_look]:
        cause = view["planned_move"]["cause"]
        yield view["t0"] < over.get(cause, -EVER) + 3, f"{view['name']} was to be moved by {cause} at {view['t0']:.0f}"


def hosts_that_cannot_be_emptied(r: Record, rollout: str, when: float) -> set[str]:
    """Operators keep resuming those, so each is taken as it was last blocked, within one try of `when`.
    Neither a host that is not up nor a lack of room counts: both are over once faults have healed."""
    views = [v for v in r.views["rollouts"].get(rollout, []) if when - ONE_TRY < v["t0"] < when]
    shown = [{**h, "t0": v["t0"]} for v in views for h in v.get("hosts", []) if h["state"] != "EMPTYING"]
    leases = [lease for lease in r.of["lease"] if lease["rollout"] == rollout]
    return {
        host
        for host, (*_, last) in grouped(shown, "name").items()
        if last["state"] == "BLOCKED" and VM_CANNOT_MOVE.match(last.get("reason", ""))
        if not any(lease["host"] == host and lease["t0"] > last["t0"] for lease in leases)
    }


def hosts_left(counts: Item) -> int:
    return int(sum(counts.values()) - counts.get("done", 0))


def only_stuck_hosts_are_left(r: Record, rollout: str, counts: Item, when: float) -> bool:
    stuck = hosts_that_cannot_be_emptied(r, rollout, when)
    views = [v for v in r.ok["GetRollout"] if v["request"]["name"] == rollout and v["t0"] < when]
    begun = {host["name"] for view in views[-1:] for host in view["reply"].get("hosts", [])}
    return hosts_left(counts) == len(stuck) and begun <= stuck


@rule(93, 37)
def a_rollout_ends_once_faults_heal(r: Record) -> Cases:
    """Or each host that is left says which VM it could not move. Other rules judge those failures."""
    for e in r.of["rollout_ended"]:
        says_why = [
            hosts_left(each["counts"]) and only_stuck_hosts_are_left(r, each["name"], each["counts"], e["t0"])
            for each in e["left"]
        ]
        yield all(says_why), f"at {e['t0']:.1f}: {e['left']}"
