"""Rules on events."""

import collections
import itertools
from typing import Any

from .. import Item
from ..record import EVER, Record, grouped, meets
from .common import Cases, rule, who


def matches(wanted: Item, event: Item) -> Any:
    kind, host = event["kind"] in wanted.get("kinds", [event["kind"]]), wanted.get("host") in (None, event.get("host"))
    return kind and host and (event.get("failure") or not wanted.get("only_failures"))


@rule(90)
def a_cursor_gives_each_event_once(r: Record) -> Cases:
    for follower in r.of["follower"]:
        got = [e["event"] for e in r.of["event"] if e["follower"] == follower["follower"]]
        early = [e["event"] for e in r.of["event"] if e["follower"] == follower["follower"] and e["t0"] < r.last_look]
        due = [event for event in r.final["events"] if matches(follower["filter"], event)]
        for i, event in enumerate(early):
            yield due[i : i + 1] == [event], f"follower {follower['follower']} went astray"
        if r.restored < EVER:
            yield len(got) >= len(due), f"follower {follower['follower']} got {len(got)} of {len(due)}"
            yield len({event["cursor"].split(".")[0] for event in got}) <= 1, "a cursor outlived a restore"
    for listing in [each for each in r.listings if each["kind"] == "events" and each["t1"] < r.last_look]:
        items = listing["items"][:: -1 if listing["reverse"] else 1]
        yield items == r.final["events"][: len(items)], f"the pages of events at {listing['t0']:.2f} differ"


@rule(90, 220)
def migrations_drains_and_rollouts_have_their_events(r: Record) -> Cases:
    failed = collections.Counter(event["name"] for event in r.events["MIGRATION_FAILED"])
    for m in r.final["migrations"] if r.calm else []:
        yield failed[m["name"]] == (
            m["state"] == "FAILED"
        ), f"{m['name']} is {m['state']}, with {failed[m['name']]} events"
    own = {c["reply"].get("name") for c in r.changes["StartDrain"] + r.changes["StartRollout"]}
    for kind in ("drains", "rollouts") if r.calm else ():
        told = grouped(r.events[kind[:-1].upper()], "name")
        for item in [item for item in r.final[kind] if item["name"] in own]:
            states = [event["detail"].upper() for event in told[item["name"]]]
            yield states[-1:] == [item["state"]], f"{item['name']} is {item['state']}, and its events are {states}"
            for state in {view["state"] for view in r.views[kind][item["name"]]} - {"HALTED"}:
                yield state in states, f"{item['name']} was {state}, and its events are {states}"
    for name, views in r.views["drains"].items() if r.calm else []:
        if views and views[-1]["state"] == "INCOMPLETE":
            yield any(e["name"] == name and e.get("failure") for e in r.events["DRAIN"]), f"{name} failed with no event"
    hosts = {(event["name"], event["host"]) for event in r.events["ROLLOUT_HOST_FAILED"]}
    reports = [c for c in r.changes["ReportRolloutHost"] if c["request"]["state"] == "FAILED"]
    pair = lambda change: (change["request"]["rollout"], change["request"]["host"])  # noqa: E731
    failed = set(map(pair, reports)) | {(e["rollout"], e["host"]) for e in r.of["lease"] if e.get("status") == 1}
    yield {pair(c) for c in reports if c["sure"]} <= hosts <= failed, f"failed hosts' events: {hosts}"


@rule(90, 220)
def hosts_have_their_events(r: Record) -> Cases:
    for host, views in r.views["hosts"].items():
        told = [e for e in r.final["events"] if e.get("host") == host and e["kind"].startswith("HOST_")]
        for state, run in {(view["state"], view["run"]) for view in views if view["t1"] < r.last_look}:
            for kind in {"HOST_STARTED", f"HOST_{state}"} - {"HOST_UP"}:
                found = [e for e in told if e["kind"] == kind and str(run) in e.get("detail", str(run))]
                yield found and (
                    len(found) == 1 or kind in ("HOST_UNREACHABLE", "HOST_REMOVED")
                ), f"{host}, run {run}: {len(found)} {kind}"
        for a, b in itertools.pairwise(told):
            yield b["kind"] != "HOST_BACK" or a["kind"] == "HOST_UNREACHABLE", f"{a}, then {b}"
            yield (a["kind"], b["kind"]) != ("HOST_UNREACHABLE",) * 2, f"{a}, then {b}"
        yield not r.calm or told[-1]["kind"] in ("HOST_BACK", "HOST_STARTED"), f"{host} is up, after {told[-1]}"


@rule(90, 220)
def crashes_have_their_events(r: Record) -> Cases:
    """The only copy of a VM that was shown as running is killed, and the VM later runs again."""
    for copy in [copy for copy in r.copies if copy["killed"] and copy["runs"] and r.clock_held and r.calm]:
        same = [o for o in r.named[copy["vm"]] if o is not copy and o["id"] == copy["id"] and o["runs"]]
        later = [o for o in same if o["runs"][-1]["t0"] > copy["killed"]]
        shown = [v for v in r.views["vms"][copy["id"]] if copy["runs"][0]["t1"] < v["t0"] and v["t1"] < copy["killed"]]
        asked = [c for c in r.changes["RestartVm"] + r.changes["DeleteVm"] if c["decided"]["id"] == copy["id"]]
        if later and later[0]["t0"] > copy["killed"] - 0.03 and any(view["state"] == "RUNNING" for view in shown):
            again = later[0]["runs"][0]["t1"]
            if not any(meets(c, copy["t0"], again + 1) for c in asked):
                told = [
                    e for e in r.final["events"] if e.get("vm") == copy["vm"] and r.at(e["at"]) > copy["killed"] - 0.01
                ]
                kinds = [event["kind"] for event in told if r.at(event["at"]) < again + 0.5]
                where = f"{who(copy)} was killed, and ran on {later[0]['host']} at {again:.2f}, with events {kinds}"
                yield {"VM_CRASHED", "VM_LOST"} & set(kinds), f"no crash: {where}"
                gone = any(c["method"] == "DeleteVm" for c in asked)
                yield gone or any(event["kind"] == "VM_RESTARTED" for event in told), f"no restart: {where}"


def lost_its_images(r: Record, copy: Item) -> bool:
    """A real guest's process that had yet to run, and ended as its host's storage failed."""
    runs = [e for e in r.of["history"] if (e["what"], e.get("vm"), e.get("host")) == ("run", copy["vm"], copy["host"])]
    runs = [e for e in runs if copy["t0"] < e["t"] < copy["end1"]]
    faults = [f for f in r.faults(copy["t0"], copy["end1"], [copy["host"]]) if f["kind"] == "storage"]
    return bool(copy["vm"].startswith("real") and faults and not runs)


@rule(90)
def events_of_crashes_are_true(r: Record) -> Cases:
    for vm, events in grouped(r.events["VM_CRASHED"] + r.events["VM_RESTARTED"], "vm").items() if r.clock_held else []:
        for kind, told in grouped(events, "kind").items():
            for before, event in itertools.pairwise([{"at": 0}] + told):
                t0, t1 = r.at(before["at"]) - 15, r.at(event["at"]) + 0.1
                causes = [c for c in r.named[vm] if c["killed"] and t0 < c["killed"] < t1]
                causes += [
                    c
                    for c in r.changes["RestartVm"]
                    if kind == "VM_RESTARTED" and c["request"]["name"] == vm and c["t0"] < t1
                ]
                causes += [c for c in r.named[vm] if t0 < c["end0"] < t1 and lost_its_images(r, c)]
                causes += r.shutdowns(vm, t0, t1) if kind == "VM_RESTARTED" else []
                yield causes, f"{kind} of {vm} at {t1:.2f} ({event['detail']}), though nothing had ended it"
