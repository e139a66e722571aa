"""Rules on real guests."""

import itertools
from operator import itemgetter

from .. import Item
from ..record import EVER, Record, grouped, meets
from .common import Cases, accepted, linearizable, logged, rule, said, told


def answered(r: Record, word: str) -> dict[str, list[Item]]:
    return grouped([e for e in r.of["real"] if e["request"] == word and e["answer"].startswith("ok")], "vm")


def orders(r: Record, vm: str, *methods: str) -> list[Item]:
    return [c for method in methods for c in r.changes[method] if c["request"]["name"] == vm]


def use_up(unused: list[Item], t0: float, t1: float) -> bool:
    """Takes out one order that can have acted between those times: the one that is of least use later."""
    fitting = [c for c in unused if meets(c, t0, t1)]
    if fitting:
        unused.remove(min(fitting, key=itemgetter("t1")))
    return bool(fitting)


@rule(3, 98, 21)
def real_disks_are_linearizable(r: Record) -> Cases:
    ops = [op for op in r.of["real"] if " " in op["request"]]
    for (vm, slot), ops in grouped(ops, lambda op: (op["vm"], op["request"].split()[1])).items():
        writes, reads = [{"value": "0", "t0": -EVER, "t1": -EVER}], []
        for op in ops:
            words, ok = op["request"].split(), op["answer"].startswith("ok")
            if words[0] == "write":
                writes.append({"value": words[2], "t0": op["t0"], "t1": op["t1"] if ok else EVER})
            elif ok:
                reads.append({**op, "value": op["answer"].split()[1]})
        yield from linearizable(f"slot {slot} of {vm}", writes, reads)


@rule(97, 14)
def real_guests_find_their_state_whole(r: Record) -> Cases:
    full = any(e["how"] == "full" for e in r.of["storage"])
    for op in itertools.chain(*answered(r, "audit").values()):
        pages, blocks, answers = map(int, op["answer"].split()[1:])
        yield not (pages or answers or blocks and not full), f"{op['vm']} says {op['answer']}"
    for vm, stats in answered(r, "stat").items():
        boots = [boot for boot, _ in itertools.groupby(op["answer"].split()[1] for op in stats)]
        yield len(boots) == len(set(boots)), f"an earlier boot of {vm} came back"
        for a, b in [(a, b) for a, b in itertools.pairwise(stats) if a["t1"] < b["t0"]]:
            (boot, pages), (later_boot, later_pages) = (map(int, op["answer"].split()[1:3]) for op in (a, b))
            yield boot != later_boot or pages <= later_pages, f"{vm} went back at {b['t0']:.2f}"


@rule(17)
def qemu_dies_only_if_it_is_killed(r: Record) -> Cases:
    for line in [line for line in logged(r) if line["message"] == "process_failed" and "QEMU" in line["detail"]]:
        yield "SIG" not in line["detail"] or "SIGKILL" in line["detail"], line["detail"]


@rule(16, 17, 98)
def real_guests_reboot_only_for_cause(r: Record) -> Cases:
    """An order, the death of its last copy, or that of a destination which it had been given up to.
    One order accounts for one boot."""
    for vm, events in told(r, "run", "gave_up").items():
        ends = [c for c in accepted(r, "StopVm", "RestartVm", "DeleteVm") if c["request"]["name"] == vm]
        starts = [c for c in accepted(r, "StartVm", "CreateVm") if c["request"]["name"] == vm]
        for a, b in itertools.pairwise(events if vm.startswith("real") else []):
            if b.get("from") in ("boot", "restart"):
                began = max(e["t"] for e in events if e["t"] < b["t"] and e.get("from") in ("boot", "restart"))
                its = r.named[vm] if a["what"] == "gave_up" else [c for c in r.named[vm] if c["host"] == a["host"]]
                killed = [c for c in its if c["killed"] and a["t"] - 5 < c["killed"] < b["t"]]
                cause = killed or r.shutdowns(vm, began, b["t"]) or use_up(ends, began - 1, b["t"])
                yield cause, f"{vm} booted at {b['t']:.2f}, after {a['what']} on {a['host']} at {a['t']:.2f}"
                if b["from"] == "boot":
                    yield use_up(list(starts) if killed else starts, a["t"], b["t"]), f"{b} is no restart"


@rule(99)
def connections_outlast_moves(r: Record) -> Cases:
    for vm, stats in answered(r, "stat").items():
        for op in [op for op in r.of["real"] if op["vm"] == vm and "error" in op]:
            boots = [
                s["answer"].split()[1]
                for s in [s for s in stats if s["t1"] < op["t1"]][-1:] + [s for s in stats if s["t0"] > op["t1"]][:1]
            ]
            hosts = [c["host"] for c in r.named[vm] if c["t0"] < op["t1"] and op["t0"] < c["end1"]]
            excused = op["error"] == "TimeoutError" and r.faults(op["t0"] - 2, op["t1"], hosts)
            yield len(boots) < 2 or boots[0] != boots[1] or excused, f"{op}"


@rule()
def a_spec_changes_only_while_its_guest_is_stopped(r: Record) -> Cases:
    for change in [c for c in r.changes["SetVmSpec"] if c["sure"]]:
        copies = r.named[change["request"]["name"]]
        yield not any(c["t1"] < change["t0"] and change["t1"] < c["end0"] for c in copies), f"{said(change)} as it ran"


@rule()
def stopped_means_stopped(r: Record) -> Cases:
    runs = told(r, "run")
    for views in r.views["vms"].values():
        for view in [view for view in views if view["state"] == "STOPPED"]:
            vm = view["name"]
            starts = [c["t0"] for c in orders(r, vm, "StartVm", "CreateVm") if c["t1"] > view["t0"]]
            yield not any(
                view["t1"] < e["t"] < min(starts, default=r.restored) for e in runs[vm]
            ), f"{vm} ran after {view['t0']:.0f}"
            alive = [
                c for c in r.named[vm] if c["t1"] < view["t0"] and view["t1"] < c["end0"] and c["host"] == view["host"]
            ]
            yield not alive, f"{vm} was stopped at {view['t0']:.0f}, with a process"
            writes = orders(r, vm, "StopVm", "StartVm", "CreateVm")
            yield any(
                c["method"] == "StopVm" for c in r.possible(writes, view["t0"], view["t1"])
            ), f"{vm} stopped unasked by {view['t0']:.0f}"
    for stop in [c for c in r.changes["StopVm"] if c["sure"] and r.calm]:
        yield any(
            c["t1"] > stop["t0"] for c in orders(r, stop["request"]["name"], "StartVm", "DeleteVm")
        ), f"{said(stop)} did nothing"
