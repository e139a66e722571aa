"""Rules that set one answer beside another: filters, chains of tokens, counters, claims, and both sides of a restore."""

import collections
import itertools
from typing import Any

from .. import Item
from ..record import EVER, OVER, Record, grouped
from ..site import CONTROLLERS, STORES
from .common import Cases, accepted, rule, told
from .monitoring import scrapes


def fits(kind: str, wanted: Item, item: Item) -> Any:
    """None where the whole list does not tell."""
    wanted = wanted.get("filter", wanted)
    if "states" in wanted:
        return item["state"] in wanted["states"]
    if "only_down" in wanted:
        return None if item.get("down") in ("in_doubt", "not_started", "unclaimed") else bool(item.get("down"))
    if "host" in wanted:
        hosts = [item.get(key) for key in ("host", "source", "destination")] + item.get("earlier_hosts", [])
        return wanted["host"] in hosts
    if "selector" in wanted:
        return item["rack"] in wanted["selector"]["racks"] and item.get("labels", {}).get("wave") == "a"
    if "cordon" in wanted:
        return wanted["cordon"] in [cordon["name"] for cordon in item.get("cordons", [])]
    return item.get("drain") == wanted["drain"] if "drain" in wanted else bool(item.get("cordoned"))


@rule(52, 46)
def a_filtered_list_is_part_of_the_whole(r: Record) -> Cases:
    for e in r.of["filtered"]:
        before, filtered, after = e["lists"]
        names = {(item["name"], item["state"] == "UNRECORDED") for item in filtered}
        for item in [item for item in before if item in after and item["state"] != "UNRECORDED"]:
            if (due := fits(e["kind"], e["wanted"], item)) is not None:
                brief = {key: item.get(key) for key in ("name", "state", "down", "waiting_for")}
                yield due == (
                    (item["name"], False) in names
                ), f"{e['wanted']} at {e['t0']:.2f} by {e['by']}: due {due}: {brief}"


STAGES = {"QUEUED": 0, "RUNNING": 1, "CLEANING_UP": 2}


def progress(kind: str, item: Item) -> tuple[Any, dict[str, float]]:
    """Which resource it is, and its stored fields that can only rise."""
    if kind == "vms":
        return item.get("id"), {"epoch": item.get("epoch", 0), "deleting": item["state"] == "DELETING"}
    if kind == "hosts":
        return item["name"], {"run": item["run"]}
    stage = STAGES.get(item["state"], 3) if kind == "migrations" else item["state"] in OVER
    return item["name"], {"stage": stage, "attempts": item.get("attempts", 0), "percent": item.get("percent_done", 0)}


@rule()
def nothing_goes_back_along_a_chain_of_tokens(r: Record) -> Cases:
    answered = [e for e in r.of["chained"] if e["status"] == "OK" and e["chain"] is not None and e["t1"] < r.restored]
    most: dict[tuple[object, str], float] = {}
    gone: set[object] = set()
    for e in answered:
        items = [progress(e["kind"], item) for item in e["reply"].get(e["kind"], [])]
        for name, fields in items:
            for field, value in fields.items():
                was = most.get((name, field), 0)
                yield value >= was, f"{name} had {field} {value} at {e['t0']:.2f} by {e['controller']}, after {was}"
                most[name, field] = max(value, was)
        if e["kind"] == "vms":
            listed = {name for name, _ in items}
            yield not listed & gone, f"VMs {listed & gone} came back at {e['t0']:.2f}"
            gone |= {name for name, field in most if field == "epoch"} - listed


@rule()
def a_recent_list_has_all_that_is_older_than_its_age(r: Record) -> Cases:
    for e in [e for e in r.of["chained"] if e["status"] == "OK" and e["t1"] < r.restored][::3]:
        bound = e["t0"] - int(e["metadata"]["baton-max-age-ms"]) / 1000
        for item in e["reply"].get(e["kind"], []):
            name, fields = progress(e["kind"], item)
            for view in [v for v in r.views[e["kind"]][name] if v["t1"] < bound][-1:]:
                behind = [f for f, value in progress(e["kind"], view)[1].items() if fields[f] < value]
                yield not behind, f"{name} lacked {behind} at {e['t0']:.2f} ({e['metadata']}), as shown by {view['t1']:.2f}"


@rule()
def a_token_from_before_a_restore_is_refused(r: Record) -> Cases:
    """Once it has been used after the backup. A controller may answer from memory for the 4 s that a read may be old."""
    for e in r.of["restored"]:
        lost = max(each["t0"] for each in r.of["restoring"] if each["t0"] < e["t0"])
        chains = {c["chain"] for c in r.of["chained"] if c["status"] == "OK" and lost - 2 < c["t0"] and c["t1"] < lost}
        for c in [c for c in r.of["chained"] if c["chain"] in chains - {None} and c["t0"] > e["t0"]]:
            held = c["status"] != "OK" or c["t0"] < e["t0"] + 4 or e.get("unannounced") and c["t0"] < e["t0"] + 8
            yield held, f"a token from before {lost:.1f} was accepted at {c['t0']:.1f} by {c['controller']}"


@rule(76)
def counters_agree_with_the_records(r: Record) -> Cases:
    """Exactly, if no controller or store member met a fault. Otherwise counts may be lost, but none is made up."""
    sound = not r.faults(0, r.last_look, CONTROLLERS + STORES) and r.calm
    last = [own[-1]["samples"] for own in scrapes(r, "controller")]
    ended = [m for m in r.final["migrations"] if m["state"] in ("COMPLETED", "FAILED")]
    due: collections.Counter[str] = collections.Counter()
    for m in ended:
        tally = m.get("tally", {})
        if m["state"] == "FAILED":
            due[f'baton_migrations_failed_total{{reason="{m["failure"]["reason"][7:].lower()}"}}'] += 1
        due.update({f"baton_{key}_total": tally.get(key, 0) for key in ("regrowths", "stale_acks", "pauses_undone")})
        due["baton_pauses_over_budget_total"] += tally.get("pause_us", 0) > 1000 * m["settings"]["pause_budget_ms"]
        due["baton_pause_seconds_count"] += m["state"] == "COMPLETED" and "pause_us" in tally and "method" not in m
    for name in set(due) | {name for samples in last for name in samples if "failed_total" in name} if last else ():
        counted = sum(samples.get(name, 0) for samples in last)
        yield counted == due[name] if sound else counted <= due[
            name
        ], f"{name} sums to {counted}, and the records to {due[name]}"


@rule()
def old_claims_go_and_the_floor_stays(r: Record) -> Cases:
    """Each start and failed handover may leave a file or two more, as may each VM that had the name."""
    for vm, looks in grouped(r.of["claims"], "vm").items():
        starts = [
            e["t"] for e in r.of["history"] if e.get("vm") == vm and e["what"] == "run" and e["from"] != "migration"
        ]
        failed = [c["t1"] for c in r.named[vm] if not c["runs"]]
        names = [
            c["t0"]
            for c in r.of["call"]
            if c["method"] == "CreateVm" and c["request"]["name"] == vm and c["status"] == "OK"
        ]
        for a, b in itertools.pairwise(looks):
            yield a["floor"] <= b["floor"], f"the floor of {vm} fell from {a['floor']} to {b['floor']} at {b['t0']:.1f}"
            allowed = 70 + 70 * sum(t < b["t0"] for t in names) + 2 * sum(t < b["t0"] for t in starts + failed)
            yield min(a["claims"], b["claims"]) <= allowed, f"{vm} had {b['claims']} claims at {b['t0']:.1f}"


def later_views(r: Record, kind: str) -> dict[str, list[Item]]:
    """Before and after restores."""
    lists = [c for c in r.of["call"] if c["method"] == f"List{kind.title()}" and "reply" in c]
    return grouped([{**item, "t0": c["t0"], "t1": c["t1"]} for c in lists for item in c["reply"].get(kind, [])], "name")


@rule(64)
def a_stop_or_a_start_outlasts_a_restore(r: Record) -> Cases:
    runs = told(r, "run")
    orders = grouped(accepted(r, "StartVm", "StopVm", "CreateVm"), lambda c: c["request"]["name"])
    for vm, views in later_views(r, "vms").items() if r.of["restored"] else ():
        for view in [v for v in views if v["state"] == "STOPPED"]:
            until = min([c["t0"] for c in orders[vm] if c["method"] != "StopVm" and c["t1"] > view["t0"]], default=EVER)
            ran = [e for e in runs[vm] if view["t1"] < e["t"] < until]
            yield not ran, ran and f"{vm} was stopped, and ran at {ran[0]['t']:.2f} with no order: {ran[0]['from']}"
            last = max(
                [e["t"] for e in runs[vm] if e["t"] < view["t0"] and e["from"] in ("boot", "restart")], default=0
            )
            asked = any(c["method"] == "StopVm" and c["t0"] < view["t1"] and c["t1"] > last - 2 for c in orders[vm])
            yield asked, f"{vm} was shown as stopped at {view['t0']:.0f}, though it booted at {last:.2f} after every stop"


@rule(32, 61)
def a_restore_reverses_no_outcome_and_resumes_no_drain(r: Record) -> Cases:
    for name, views in later_views(r, "migrations").items() if r.of["restored"] else ():
        outcomes = {v["state"] for v in views if v["state"] in OVER} - {"OUTCOME_LOST"}
        yield len(outcomes) <= 1, f"{name} was {outcomes}"
    resumed = grouped(accepted(r, "ResumeDrain"), lambda c: c["request"]["name"])
    for e in [e for e in r.of["restored"] if not e.get("unannounced")]:
        for name, views in later_views(r, "drains").items():
            until = min([c["t0"] for c in resumed[name] if c["t1"] > e["t0"] - 1], default=EVER)
            for view in [v for v in views if e["t0"] < v["t0"] and v["t1"] < until and views[0]["t1"] < e["t0"] - 1]:
                yield view["state"] != "RUNNING", f"{name} ran at {view['t0']:.0f}, after the restore at {e['t0']:.1f}"
