"""A record, indexed for the rules. What the API said counts only until a restore; what processes did, throughout."""

import collections
import math
from collections.abc import Iterable, Iterator
from operator import itemgetter
from typing import Any

from . import Item
from .guests import id_of

UNKNOWN = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "UNKNOWN", "INTERNAL", "OVERLOADED")
OVER = ("COMPLETED", "FAILED", "RELOCATED", "OUTCOME_LOST", "FINISHED", "INCOMPLETE", "CANCELLED")
POLICY_FIELDS: tuple[str, ...]
POLICY_FIELDS = ("group", "spread", "pause_budget_ms", "max_guest_loss_ms", "priority", "notice_ms", "window")
POLICY_FIELDS += ("when_stuck", "longest_pause_ms", "restart_notice_ms")
EVER = math.inf
TAKES_HOLD = 1  # A fault of the storage is noted first, and is in force on every host this much later.


def grouped(items: Iterable[Any], key: Any) -> dict[Any, list[Any]]:
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item) if callable(key) else item.get(key)].append(item)
    return groups


def meets(event: Item, t0: float, t1: float) -> bool:
    return bool(event["t0"] <= t1 and t0 <= event["t1"])


class Record:
    def __init__(self, events: list[Item]) -> None:
        self.of = grouped(sorted(events, key=itemgetter("t0")), "ev")
        self.restored = min([e["t0"] for e in self.of["restoring"]], default=EVER)
        self.last_look = self.of["last_look"][0]["t0"]
        self.wall, self.calm = self.of["begin"][0]["wall"], not self.of["settled"][-1]["left"]
        self.clock_held = abs(self.wall - self.of["end"][0]["wall"]) < 0.05
        self.calls = [call for call in self.of["call"] if call["t1"] < self.restored]
        self.ok = grouped([call for call in self.calls if call["status"] == "OK"], "method")
        self.listings = [each for each in self.of["listing"] if each["t1"] < self.restored]
        final = [each for each in self.listings if each["t0"] >= self.last_look and not each["reverse"]]
        self.final = {each["kind"]: each["items"] for each in final}
        self.events = grouped(self.final["events"], "kind")
        self.rack = {host["name"]: host["rack"] for host in self.final["hosts"]}
        self.index_changes()
        self.index_views()
        self.index_processes()
        self.migrations, self.cordons = list(self.time_migrations()), list(self.spans_of_cordons())

    def at(self, wall_ms: float) -> float:
        return wall_ms / 1000 - float(self.wall)

    def index_changes(self) -> None:
        """A change is made between t0 and t1 if `sure`; perhaps, at any time after t0, if not; never if refused."""
        keyed = [call for call in self.calls if "idempotency_key" in call["request"]]
        self.all_changes = []
        for tries in grouped(keyed, lambda call: call["request"]["idempotency_key"]).values():
            answers = sorted([each for each in tries if each["status"] not in UNKNOWN], key=itemgetter("t1"))
            if tries[0]["method"] == "TakeRolloutHost":  # An answer with no host may leave no record of its key.
                answers = [each for each in answers if each.get("reply", {}).get("host")] or answers
            first = answers[0] if answers else {"t1": EVER, "status": "UNKNOWN"}
            change = {**tries[0], "tries": tries, "answers": answers, "t1": first["t1"], "status": first["status"]}
            self.all_changes.append({**change, "sure": first["status"] == "OK", "reply": first.get("reply", {})})
        self.changes = grouped([c for c in self.all_changes if c["status"] in ("OK", "UNKNOWN")], "method")

    def index_views(self) -> None:
        """Each time that a resource was shown, by any call."""
        self.views: dict[str, dict[Any, list[Item]]] = collections.defaultdict(lambda: collections.defaultdict(list))
        for call in self.calls:
            reply = call.get("reply", {})
            for kind in ("vms", "hosts", "migrations", "drains", "rollouts"):
                items = reply.get(kind, []) if call["method"] == f"List{kind.title()}" else []
                single = call["method"].endswith(kind[:-1].title()) and "RolloutHost" not in call["method"]
                for item in [reply] if single and reply and reply.get("state") not in ("DRY_RUN", "EXPIRED") else items:
                    if name := item.get("id" if kind == "vms" else "name"):
                        view = {**item, "t0": call["t0"], "t1": call["t1"], "by": call["controller"]}
                        self.views[kind if item["state"] != "UNRECORDED" else "unrecorded"][name].append(view)
        self.policy_writes = collections.defaultdict(list)
        for change in self.changes["CreateVm"] + self.changes["SetVmPolicy"]:
            request = change["request"]
            vm = id_of(request["spec"]) if "spec" in request else change["decided"]["id"]
            change["vm_id"] = vm
            for field in request.get("fields", POLICY_FIELDS):
                value = request.get("policy", {}).get(field) or None
                self.policy_writes[vm, field].append({**change, "value": None if value == "HOSTS" else value})

    def index_processes(self) -> None:
        gone, stats = grouped(self.of["gone"], "pid"), grouped(self.of["stat"], "pid")
        served = grouped([op for op in self.of["guest"] if op["answer"].startswith("ok")], "pid")
        self.copies: list[Item] = []
        for born in self.of["born"]:
            pid, end = born["pid"], (gone[born["pid"]] or [{"t0": EVER, "t1": EVER}])[0]
            runs = [each for each in stats[pid] if each["state"] == "running"] + served[pid]
            copy = {**born, "end0": end["t0"], "end1": end["t1"], "runs": sorted(runs, key=itemgetter("t0"))}
            copy["killed"] = min([e["t0"] for e in self.of["killed"] if pid in e["pids"]], default=None)
            self.copies.append({**copy, "stats": stats[pid], "id": max([s["id"] for s in stats[pid]], default=0)})
        self.named, self.on = grouped(self.copies, "vm"), grouped(self.copies, "host")

    @staticmethod
    def possible(writes: list[Item], t0: float, t1: float) -> list[Item]:
        """The writes whose value a register may have held at some moment between t0 and t1."""
        done = max([w["t0"] for w in writes if w["sure"] and w["t1"] < t0], default=-EVER)
        return [w for w in writes if w["t0"] <= t1 and w["t1"] >= done]

    def policy(self, vm: int | None, field: str, t0: float, t1: float) -> list[Any]:
        return [write["value"] for write in self.possible(self.policy_writes[vm, field], t0, t1)] or [None]

    def vm_of(self, migration: Any) -> int | None:
        """The id of the VM that had the migration's name then, if that is certain."""
        creations = [c for c in self.changes["CreateVm"] if c["request"]["name"] == migration["vm"]]
        ids = [c["vm_id"] for c in self.possible(creations, *[self.at(migration["created_at"])] * 2)]
        return ids[0] if len(ids) == 1 else None

    def shutdowns(self, vm: str, t0: float, t1: float) -> list[Item]:
        """The migrations that could have restarted it then, as a last resort."""
        restarts = [m for m in self.migrations if m["vm"] == vm and m.get("method") == "METHOD_RESTART"]
        return [m for m in restarts if m["created"] < t1 and t0 < m["ended"]]

    def faults(self, t0: float, t1: float, nodes: list[str] | None = None) -> list[Item]:
        return [f for f in self.of["fault"] if meets(f, t0, t1) and (nodes is None or set(nodes) & set(f["nodes"]))]

    def spans_of_cordons(self) -> Iterator[tuple[str, str, float, float]]:
        """(host, cordon, t0, t1) for times at which the API showed the cordon at both ends. None ever comes back."""
        for host, views in self.views["hosts"].items():
            shown = [{**view, "cordon": cordon["name"]} for view in views for cordon in view.get("cordons", [])]
            for name, sights in grouped(shown, "cordon").items():
                yield host, name, min(each["t1"] for each in sights), max(each["t0"] for each in sights)

    def time_migrations(self) -> Iterator[Item]:
        """Their times on the record's clock, if the wall clock has not stepped. A migration's own times leave out any
        for which there was no planner, so they can be early; `ended` and `begun` are when it was first shown so."""
        for each in self.final["migrations"] if self.clock_held else []:
            times = {key: self.at(each.get(f"{key}_at", EVER)) for key in ("created", "started", "finished")}
            views = self.views["migrations"][each["name"]]
            times["started"] = max([times["started"]] + [view["t0"] for view in views if view["state"] == "QUEUED"])
            times["finished"] = max([times["finished"]] + [view["t0"] for view in views if view["state"] not in OVER])
            times["begun"] = min([view["t1"] for view in views if view["state"] != "QUEUED"], default=EVER)
            times["ended"] = min([view["t1"] for view in views if view["state"] in OVER], default=EVER)
            yield {**each, **times}


class ZoneRecord:
    """Each line that names a cell belongs to that cell's record. All share one clock."""

    def __init__(self, events: list[Item]) -> None:
        lines = grouped(events, "cell")
        self.of = grouped(sorted(lines.pop(None), key=itemgetter("t0")), "ev")
        self.cells = {cell: Record(own) for cell, own in sorted(lines.items())}

    def commands(self, *beginnings: str) -> list[Item]:
        return [each for each in self.of["zone_command"] if each["line"].startswith(beginnings)]
