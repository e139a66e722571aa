"""Loads a record, applies every rule to it, and says what the run reached."""

import collections
import importlib
import itertools
import json
import pkgutil
from pathlib import Path

from . import Item, rules
from .record import Record, ZoneRecord, meets
from .rules.common import RULES, rules_for
from .site import by_machine

PROMISES = [*range(1, 101), *range(240, 253)]

for module in pkgutil.iter_modules(rules.__path__):
    importlib.import_module(f"{rules.__name__}.{module.name}")


def load(out: str) -> list[Item]:
    with open(f"{out}/record.jsonl") as file:
        events = [json.loads(line) for line in file]
    if cells := events[0].get("cells"):
        return events + [{**e, "cell": cell} for cell in cells for e in load(f"{out}/{cell}")]
    for line in by_machine(Path(f"{out}/history.jsonl").read_text()).splitlines():
        e = json.loads(line)
        events.append({**e, "ev": "history", "what": e["ev"], "t0": e["t"], "t1": e["t"]})
    for log in Path(out).glob("*.log"):
        lines = log.read_text(errors="replace").splitlines()
        events.append({"ev": "log", "t0": 0, "t1": 0, "node": log.stem, "lines": lines})
    return events


def records(events: list[Item]) -> dict[str, Record | ZoneRecord]:
    """By the words that begin each one's findings."""
    if not events[0].get("cells"):
        return {"": Record(events)}
    zone = ZoneRecord(events)
    return {"": zone, **{f"{name}: ": cell for name, cell in zone.cells.items()}}


def judge(parts: dict[str, Record | ZoneRecord], name: str) -> Item:
    function, promises = RULES[name]
    cases = [(where, *case) for where, r in parts.items() if name in rules_for(r) for case in function(r)]
    broken = list(dict.fromkeys(f"{where}{what}" for where, held, what in cases if not held))
    return {"promises": promises, "cases": len(cases), "broken": broken}


def during_rollouts(r: Record) -> dict[str, int]:
    """How often each thing happened that a rollout should have to bear."""
    spans = [(r.at(each["created_at"]), r.at(each.get("finished_at", 1e15))) for each in r.final["rollouts"]]
    faults = [fault for fault in r.of["fault"] if any(meets(fault, *span) for span in spans)]
    struck = collections.Counter(role for f in faults for role in {node.split("-")[0] for node in f["nodes"]})
    drains = {host.get("drain") for call in r.ok["GetRollout"] for host in call["reply"].get("hosts", [])} - {None}
    moved = [m["vm"] for m in r.final["migrations"] if m["state"] == "COMPLETED" and m.get("drain") in drains]
    return {
        "real guests moved": sum(vm.startswith("real") for vm in moved),
        "simulated guests moved": sum(vm.startswith("vm") for vm in moved),
        "hosts fenced": sum(a < r.at(e["at"]) < b for e in r.events["HOST_FENCED"] for a, b in spans),
        "controller faults": struck["controller"],
        "store faults": struck["store"],
        "storage faults": sum(fault["kind"] == "storage" for fault in faults),
    }


def across_cells(zone: ZoneRecord) -> dict[str, int]:
    """The same, for what only a zone has."""
    faults = [fault["kind"] for cell in zone.cells.values() for fault in cell.of["fault"]]
    halted = [
        [v for vs in cell.views["rollouts"].values() for v in vs if "halt_reason" in v] for cell in zone.cells.values()
    ]
    return {
        "silent cells": faults.count("outage") + faults.count("isolate"),
        "commands killed or frozen": sum(bool(each["struck"]) for each in zone.commands("rollout")),
        "answers that lacked a cell": sum(bool(each["missing"]) for each in zone.of["zone_list"]),
        "cells halted by another": sum(map(bool, halted)),
    }


def report(out: str) -> int:
    parts = records(load(out))
    verdict = {name: judge(parts, name) for name in RULES if any(name in rules_for(r) for r in parts.values())}
    Path(f"{out}/verdict.json").write_text(json.dumps(verdict, indent=1))
    for name, result in verdict.items():
        for what in result["broken"][:4]:
            print(f"BROKEN {name} {list(result['promises'])[:2]} ({len(result['broken'])}): {what[:600]}")
    reached: collections.Counter[str] = collections.Counter()
    for r in parts.values():
        reached.update(during_rollouts(r) if isinstance(r, Record) else across_cells(r))
    print("In rollouts:", ", ".join(f"{count} {what}" for what, count in reached.items()))
    idle = [name for name, result in verdict.items() if not result["cases"]]
    print(f"{sum(result['cases'] for result in verdict.values())} cases; rules with none: {', '.join(idle) or '-'}")
    if any(result["broken"] for result in verdict.values()):
        return 1
    return 2 if parts[""].of["begin"][0].get("one_rollout") and not all(reached.values()) else 0


def ranges(numbers: set[int]) -> str:
    runs = [[n for _, n in run] for _, run in itertools.groupby(enumerate(sorted(numbers)), lambda p: p[1] - p[0])]
    return ", ".join(f"{run[0]}-{run[-1]}" if run[1:] else f"{run[0]}" for run in runs)


def list_promises() -> None:
    judged = {number for _, promises in RULES.values() for number in promises}
    print(f"{len(RULES)} rules judge some part of {len(judged)} promises: {ranges(judged)}")
    print(f"No rule judges: {ranges(set(PROMISES) - judged)}")
