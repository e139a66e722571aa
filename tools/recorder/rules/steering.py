"""Rules on orders that meet work under way: cordons, cancels, limits and caps. And on dry runs, room and handovers."""

import bisect
import itertools
from collections.abc import Iterator
from operator import itemgetter
from typing import Any

from .. import Item
from ..guests import kind_of
from ..record import EVER, OVER, Record, grouped, meets
from ..site import CONTROLLERS, DEVICES, MEMORY_MIB, STORES
from .calls import settings_written
from .common import Cases, known_from, rule, said, told

TIME_TO_HEAR = 0.4
NEVER_SET = {"value": None, "t0": -EVER, "t1": -EVER, "sure": True}


def moves(r: Record) -> Iterator[Item]:
    """Each live move, by its processes' own word: when the guest stopped, and where it then ran."""
    names = {(e["vm"], e["attempt"]): e.get("migration") for e in r.of["history"] if e["what"] == "attempt"}
    for vm, events in told(r, "stop", "run", "switchover").items():
        stop, attempt = None, None
        for e in [e for e in events if e["t"] < r.restored]:
            stop, attempt = e if e["what"] == "stop" else stop, e["attempt"] if e["what"] == "switchover" else attempt
            if e.get("from") == "migration" and stop:
                name = names.get((vm, attempt))
                yield dict(vm=vm, source=stop["host"], to=e["host"], paused=stop["t"], ran=e["t"], migration=name)


def out_of_earshot(r: Record, move: Item, since: float) -> bool:
    faults = r.faults(since - 6, move["paused"], [move["source"], move["to"], *CONTROLLERS, *STORES])
    cuts = [f for f in r.faults(since - 6, move["paused"]) if f["kind"] == "cut"]
    return any(f["kind"] not in ("break_link", "kill_vm", "storage") for f in faults + cuts)


def in_force_from(change: Item) -> float:
    """A change that stops a migration succeeds only once it holds. Controllers of 0.3.0 did not wait for that."""
    return float(min([c["t1"] for c in change["answers"] if not c.get("old_release")], default=EVER))


def landings_under_a_cordon(r: Record, with_faults: bool) -> Cases:
    """A cordon that is only shown may be pending. It then stops just the sources that can hear of it."""
    confirmed = {c["reply"]["name"]: c for c in r.changes["CordonHosts"] + r.changes["StartDrain"] if c["sure"]}
    to = grouped(moves(r), "to")
    for host, name, shown, t1 in r.cordons:
        holds = in_force_from(confirmed[name]) if name in confirmed else EVER
        if name in confirmed and host not in confirmed[name]["request"]["selector"].get("hosts", []):
            holds = max(holds, shown)
        t0 = holds if with_faults else min(holds, shown + TIME_TO_HEAR)
        late = [m for m in to[host] if t0 < m["paused"] < t1 and out_of_earshot(r, m, min(shown, t0)) == with_faults]
        if t0 < t1:
            yield not late, late and f"{late[0]} paused {late[0]['paused'] - t0:.2f} s after {name} was due to hold"


@rule(39)
def a_cordon_turns_an_arriving_vm_back(r: Record) -> Cases:
    return landings_under_a_cordon(r, False)


@rule(39)
def a_cordon_turns_it_back_beside_a_fault(r: Record) -> Cases:
    return landings_under_a_cordon(r, True)


def moves_after_a_cancel(r: Record, with_faults: bool) -> Cases:
    made = grouped(moves(r), "migration")
    for cancel in [c for c in r.changes["CancelMigration"] + r.changes["CancelDrain"] if c["sure"]]:
        name = cancel["reply"]["name"]
        its = [m for m in r.migrations if name in (m["name"], m.get("drain"))]
        due = in_force_from(cancel) if with_faults else min(in_force_from(cancel), cancel["t1"] + TIME_TO_HEAR)
        for move in [move for m in its for move in made[m["name"]]]:
            late = move["paused"] > due and out_of_earshot(r, move, cancel["t1"]) == with_faults
            yield not late, f"{move} paused {move['paused'] - cancel['t1']:.2f} s after {said(cancel)} was confirmed"
        yield True, ""


@rule(33)
def a_cancel_keeps_a_running_vm_on_its_source(r: Record) -> Cases:
    return moves_after_a_cancel(r, False)


@rule(33, 1)
def a_cancel_keeps_it_there_beside_a_fault(r: Record) -> Cases:
    return moves_after_a_cancel(r, True)


def registers(r: Record) -> dict[Any, list[Item]]:
    written = grouped(settings_written(r), lambda each: each[0])
    return {what: [{**change, "value": value} for _, change, value in each] for what, each in written.items()}


@rule(42)
def a_drain_begins_a_migration_only_within_its_limits(r: Record) -> Cases:
    """With or without `at_once`, and under limits that change."""
    limits = registers(r)
    last = {
        n: max([v["t0"] for v in vs if v["state"] == "RUNNING"], default=0) for n, vs in r.views["migrations"].items()
    }
    for drain, its in grouped([m for m in r.migrations if m.get("attempts")], "drain").items():
        for m, field in itertools.product(its, ("parallel", "per_host", "per_rack")):
            writes = limits.get(("drains", drain, "limits", field), [])
            if known_from(writes) < m["created"] - 0.02:
                most = max(w["value"] or EVER for w in r.possible(writes, m["created"] - 0.02, m["begun"]))
                place = {"parallel": lambda o: 0, "per_host": lambda o: o["source"]}.get(
                    field, lambda o: r.rack[o["source"]]
                )
                beside = [
                    o["name"]
                    for o in its
                    if o["name"] < m["name"] and place(o) == place(m) and last[o["name"]] > m["begun"]
                ]
                yield len(
                    beside
                ) < most, f"{m['name']} began at {m['created']:.2f} beside {beside}, under {field} {most}"


def excesses(r: Record, what: str, hosts: list[str], writes: list[Item], t0: float = -EVER, t1: float = EVER) -> Cases:
    """Over each 3 s in which none of those hosts paused a VM. 150 kB/s a host are allowed for the rest of its traffic."""
    samples = [e for e in r.of["bytes"] if t0 < e["t0"] and e["t1"] < min(t1, r.restored)]
    times = [e["t0"] for e in samples]
    stops = [e["t"] for e in r.of["history"] if e["what"] == "stop" and e["host"] in hosts]
    long = [m for m in r.migrations if m.get("method") == "METHOD_LONG_PAUSE" and m["source"] in hosts]
    for a in samples[::2]:
        for b in samples[bisect.bisect(times, a["t1"] + 3) :][:1]:
            cap = max(w["value"] or EVER for w in r.possible([NEVER_SET, *writes], a["t0"] - 1.5, b["t1"]))
            paused = any(a["t0"] - 0.6 < t < b["t1"] for t in stops) or any(
                m["created"] < b["t1"] and a["t0"] < m["ended"] for m in long
            )
            rate = sum(b["sent"][host] - a["sent"][host] for host in hosts) / (b["t1"] - a["t0"])
            if cap < EVER and not paused and rate > cap / 3:
                faults = sorted(
                    {(f["kind"], *f["nodes"]) for f in r.faults(a["t0"] - 4, b["t1"]) if f["kind"] != "break_link"}
                )
                yield rate < 1.1 * cap + 150e3 * len(
                    hosts
                ), f"{what} sent {rate / cap:.2f} times its cap of {cap} from {a['t0']:.1f}; {faults}"


@rule(43)
def caps_hold(r: Record) -> Cases:
    removed = {c["request"]["name"] for c in r.changes["RemoveHost"]}
    for (kind, name, _, field), writes in registers(r).items():
        if kind == "hosts" and field == "cap_bytes_per_s" and name not in removed:
            yield from excesses(r, name, [name], writes)
        elif field == "cap_bytes_per_s" and kind == "drains":
            spans = [each for each in r.cordons if each[1] == name]
            going = [v["t0"] for v in r.views["drains"][name] if v["state"] not in OVER]
            if spans and going:
                t0, t1 = max(each[2] for each in spans) + 1.5, min(max(going), *(each[3] for each in spans))
                yield from excesses(r, name, [each[0] for each in spans], writes, t0, t1)
    for rack, changes in grouped(r.changes["SetRackBandwidth"], lambda c: c["request"]["racks"][0]).items():
        writes = [{**c, "value": c["request"]["bandwidth"]["cap_bytes_per_s"]} for c in changes]
        yield from excesses(r, rack, [host for host in r.rack if r.rack[host] == rack], writes)


@rule()
def a_drain_finishes_if_its_dry_run_passed(r: Record) -> Cases:
    """But for what a dry run cannot foresee: how fast a guest writes, and how long a device loads."""
    for e in r.of["rehearsal"]:
        foreseen = [b["vm"] for b in e["dry"].get("blockers", [])]
        yield e["drain"]["state"] in OVER, f"{e['drain']['name']} did not end: {e['drain'].get('waiting_for')}"
        plain = (
            lambda b: kind_of(b["vm"]) in ("still", "many", "large", "stiff") or "CAPACITY" in b["failure"]["reason"]
        )  # noqa: E731
        left = [b for b in e["drain"].get("blockers", []) if plain(b)]
        hard = [
            vm["name"]
            for vm in e["vms"]
            if kind_of(vm["name"]) in ("livelocked", "busy", "phased", "real")
            and any(
                m["vm"] == vm["name"] and m["state"] == "FAILED"
                for m in r.migrations
                if m.get("drain") == e["drain"]["name"]
            )
        ]
        left = [b for b in left if not (hard and b["failure"]["reason"] in ("REASON_DEADLINE", "REASON_CANCELLED"))]
        yield foreseen or not left, f"the dry run of {e['request']} passed at {e['t0']:.1f}, and the drain left {left}"
        no_room = [b for b in e["dry"].get("blockers", []) if "CAPACITY" in b["failure"]["reason"]]
        yield not (no_room and e["drain"]["state"] == "FINISHED"), f"{e['drain']['name']} finished, after {no_room[:1]}"


@rule(45)
def devices_and_memory_are_not_overbooked(r: Record) -> Cases:
    if not r.of["begin"][0].get("tight"):
        return
    specs = {c["vm_id"]: c["request"]["spec"] for c in r.changes["CreateVm"]}
    for host, views in r.views["hosts"].items():
        for view in views:
            fits = (
                view.get("used_devices", {}).get("a1", 0) <= DEVICES
                and view.get("used_memory_bytes", 0) <= view["memory_bytes"]
            )
            yield fits, f"{host} was shown as overbooked at {view['t0']:.0f}"
        for born in [c for c in r.on[host] if c["t1"] < r.restored]:
            there = {
                c["id"]: c["vm"] for c in r.on[host] if c["t1"] <= born["t1"] + 0.3 < c["end0"] and c["id"] in specs
            }
            devices = sum(group["count"] for vm in there for group in specs[vm]["devices"])
            memory = sum(specs[vm]["memory_bytes"] for vm in there)
            yield devices <= DEVICES and memory <= MEMORY_MIB[
                host
            ] << 20, f"{host} held {there} at {born['t1'] + 0.3:.2f}"


@rule()
def only_a_vm_that_allows_it_is_moved_aside(r: Record) -> Cases:
    for m in [m for m in r.migrations if m.get("makes_room_for") and r.vm_of(m)]:
        for field in ("notice_ms", "window"):
            yield not all(
                r.policy(r.vm_of(m), field, m["created"] - 0.1, m["begun"])
            ), f"{m['name']} moved {m['vm']} aside despite its {field}"
        earlier = [o for o in r.migrations if o["vm"] == m["vm"] and o["name"] < m["name"] and r.vm_of(o) == r.vm_of(m)]
        for last in earlier[-1:]:
            undisturbed = not last.get("attempts") or "no longer needed" in last.get("failure", {}).get("detail", "")
            yield last[
                "state"
            ] != "FAILED" or undisturbed, f"{m['name']} moved {m['vm']} aside after {last['name']} failed: {last.get('failure')}"
        retuned = any(c["request"]["name"] == m["name"] for c in r.changes["UpdateMigration"])
        yield retuned or m["settings"]["pause_budget_ms"] <= 300, f"{m['name']} had {m['settings']}"


@rule(20)
def a_vm_in_doubt_names_the_awaited_host(r: Record) -> Cases:
    for view in itertools.chain(*r.views["vms"].values()):
        if view["state"] == "IN_DOUBT":
            named = "host-" in view.get("waiting_for", "") or "storage" in view.get("waiting_for", "")
            yield named and view.get(
                "down"
            ) == "in_doubt", f"{view['name']} at {view['t0']:.1f}: {view.get('waiting_for')}"
        elif view["state"] in ("UNKNOWN", "FAILED", "STARTING"):
            yield view.get("waiting_for"), f"{view['name']} was {view['state']} at {view['t0']:.1f}, with no reason"


@rule(23, 20)
def a_guest_runs_again_soon_after_the_faults_heal(r: Record) -> Cases:
    """Of each time that a simulated guest stood still or was killed: no 3 s of it pass with no fault in force."""
    for vm, events in told(r, "run", "stop").items():
        ends = [dict(what="killed", t=c["killed"], host=c["host"]) for c in r.named[vm] if c["killed"] and c["runs"]]
        last, down = None, None
        for e in sorted(events + ends, key=itemgetter("t")) if vm.startswith("vm") else []:
            if e["what"] != "run":
                down = down or (e if last and e["host"] == last["host"] else None)
                continue
            if down and e["from"] != "boot" and e["t"] < r.restored and kind_of(vm) != "stiff":
                healed, quiet = down["t"], 0.0
                for fault in r.faults(down["t"], e["t"]) + [dict(t0=e["t"], t1=e["t"])]:
                    quiet, healed = max(quiet, fault["t0"] - healed), max(healed, fault["t1"])
                long = any(
                    m["vm"] == vm and "method" in m and m["created"] < down["t"] < m["ended"] for m in r.migrations
                )
                cut = any(meets(c, down["t"] - 120, e["t"]) for c in r.of["power_cut"])
                yield quiet < 3 or long or cut, f"{vm} stood from {down['t']:.2f} to {e['t']:.2f} ({e['from']}), {quiet:.1f} s of it with no fault"
            last, down = e, None


@rule(48)
def a_batch_reports_its_parts(r: Record) -> Cases:
    for e in [e for e in r.of["batch_outcome"] if e["t1"] < r.restored and "UNKNOWN" not in e["parts"]]:
        if e["status"] not in ("UNAVAILABLE", "DEADLINE_EXCEEDED"):
            yield e["status"] == next((s for s in e["parts"] if s != "OK"), "OK"), f"{e}"
