"""Rules on guests and their processes."""

import itertools
from operator import itemgetter

from ..guests import kind_of
from ..record import EVER, TAKES_HOLD, Record, grouped, meets
from .common import Cases, linearizable, rule, said, told, who


@rule(12, 50, 61, 77, 87)
def one_copy_runs(r: Record) -> Cases:
    for copies in r.named.values():
        for a, b in itertools.permutations([copy for copy in copies if copy["runs"]], 2):
            if a["t0"] < b["end1"] and b["t0"] < a["end1"]:
                first = b["runs"][0]
                again = [
                    run
                    for run in a["runs"]
                    if first["t1"] < run["t0"] and run["t1"] < min(b["end0"], b["killed"] or EVER)
                ]
                yield not (again and a["runs"][0]["t1"] < first["t0"]), f"{who(a)} ran beside {who(b)}"


@rule(1, 2, 3, 15, 21, 22, 58, 60)
def slots_are_linearizable(r: Record) -> Cases:
    ops = [op for op in r.of["guest"] if op["request"] != "audit"]
    for (vm, slot), ops in grouped(ops, lambda op: (op["id"], op["request"].split()[1])).items():
        writes, reads = [{"value": "0", "t0": -EVER, "t1": -EVER}], []
        for op in ops:
            words, ok = op["request"].split(), op["answer"].startswith("ok")
            if words[0] == "write" and op["answer"] != "error not-running":
                writes.append({"value": words[2], "t0": op["t0"], "t1": op["t1"] if ok else EVER})
            elif ok:
                reads.append({**op, "value": op["answer"].split()[1]})
        yield from linearizable(f"slot {slot} of VM {vm}", writes, reads)


@rule(14, 11)
def state_is_identical(r: Record) -> Cases:
    """Only its client's writes change a still VM, so their number decides its digest."""
    still = {copy["id"] for copy in r.copies if kind_of(copy["vm"]) in ("still", "slow", "many")}
    audits = [op for op in r.of["guest"] if op["request"] == "audit" and op["answer"][:2] == "ok" and op["id"] in still]
    unsure = grouped([op for op in r.of["guest"] if "write" in op["request"] and not op["answer"]], "pid")
    killed = {copy["pid"] for copy in r.copies if copy["killed"]}  # Such a copy may take an unconfirmed write with it.
    audits = [op for op in audits if op["pid"] not in killed or all(w["t0"] > op["t1"] for w in unsure[op["pid"]])]
    for key, same in grouped(audits, lambda op: (op["id"], op["answer"].split()[2])).items():
        if len({op["pid"] for op in same}) > 1:
            yield len({op["answer"].split()[3] for op in same}) == 1, f"VM and sequence {key} have two digests"


@rule(16, 17, 19, 49, 61, 66)
def no_copy_is_ended_without_cause(r: Record) -> Cases:
    """A restart ends one process at most, and only the one that its caller saw."""
    used: set[float] = set()
    steps = told(r, "gave_up", "run")
    for copy in sorted(r.copies, key=itemgetter("end0")):
        if copy["runs"] and copy["end0"] < EVER and not copy["killed"]:
            asked = lambda method: [  # noqa: E731
                c for c in r.changes[method] if c["decided"]["id"] == copy["id"] and c["t0"] < copy["end1"] < r.restored
            ]
            heirs = [
                o for o in r.named[copy["vm"]] if copy["t0"] <= o["t0"] < copy["end1"] and o["host"] != copy["host"]
            ]
            moved = any(
                o["end1"] > copy["runs"][-1]["t0"] and (o["runs"] or o["killed"] or o["end0"] > copy["end1"])
                for o in heirs
            )
            # A busy machine's scan of /proc can lag behind a VM that moves twice a second.
            own = [e for e in steps[copy["vm"]] if copy["t0"] < e["t"] < copy["end1"]]
            moved = moved or any(
                (a["what"], a["host"], b.get("from")) == ("gave_up", copy["host"], "migration")
                for a, b in itertools.pairwise(own)
            )
            restarts = [c for c in asked("RestartVm") if c["t0"] not in used and c["decided"]["t1"] > copy["t0"]]
            used.update(c["t0"] for c in restarts[: not moved])
            shut_down = [m for m in r.shutdowns(copy["vm"], copy["t0"], copy["end1"]) if m["source"] == copy["host"]]
            yield moved or restarts or shut_down or asked("DeleteVm"), f"{who(copy)} was ended"


@rule(5, 6, 8)
def no_switchover_before_the_state_is_loaded(r: Record) -> Cases:
    for copy in r.copies:
        load = {"slow": 1.5, "livelocked": EVER}.get(kind_of(copy["vm"]))
        sources = [
            o for o in r.named[copy["vm"]] if o["t1"] < copy["t0"] and o["runs"] and o["runs"][-1]["t0"] > copy["t1"]
        ]
        if load and sources:
            yield not copy["runs"] or copy["runs"][0]["t1"] > copy["t0"] + load, f"{who(copy)} ran too soon"


@rule()
def a_restart_is_made(r: Record) -> Cases:
    for change in [c for c in r.changes["RestartVm"] if c["sure"] and r.calm]:
        settled = min(e["t1"] for e in r.of["settled"] if e["t1"] > change["t0"])
        for copy in r.named[change["request"]["name"]]:
            if copy["runs"] and copy["runs"][0]["t1"] < change["t0"] < copy["end0"]:
                yield copy["end0"] < settled + 2, f"{who(copy)} outlived {said(change)}"


@rule(13, 20, 36, 37, 51, 57, 79, 4)
def everything_settles(r: Record) -> Cases:
    for event in r.of["settled"]:
        yield not event["left"], f"at {event['t1']:.2f} (load {event['load']:.0f}): {event['left']}"
    for event in r.of["probe"]:
        yield event["ok"], f"{event['vm']} confirmed no write at {event['t0']:.2f}"
    for event in r.of["exit"]:
        yield False, f"{event['node']} ended by itself, with {event['status']}"


@rule(80, 21)
def no_write_is_confirmed_without_the_storage(r: Record) -> Cases:
    """A storage that is only slow or full may still take a mark."""
    by_pid = {copy["pid"]: copy for copy in r.copies}
    for fault in [e for e in r.of["storage"] if e["how"] in ("empty", "read-only", "hung")]:
        for op in [op for op in r.of["guest"] if fault["t0"] + TAKES_HOLD < op["t0"] and op["t1"] < fault["t1"]]:
            if "write" in op["request"] and (copy := by_pid[op["pid"]])["host"] in fault["nodes"]:
                what = f"{who(copy)} confirmed a write at {op['t0']:.2f}; the storage was {fault['how']}"
                yield not op["answer"].startswith("ok"), what


@rule(80, 16)
def storage_faults_stop_no_guest(r: Record) -> Cases:
    """Of a simulated VM that meets no other fault, and that nobody ends. `every_pause_fits` judges its pauses."""
    for fault, (vm, copies) in itertools.product(r.of["storage"], list(r.named.items())):
        t0, t1 = fault["t0"], fault["t1"]
        copies = [c for c in copies if c["t0"] < t1 and t0 < c["end1"]]
        ran = [
            c
            for c in copies
            if c["host"] in fault["nodes"] and [s["state"] for s in c["stats"] if s["t1"] < t0][-1:] == ["running"]
        ]
        if not ran or t1 > r.restored:
            continue
        copies = [c for c in copies if c["t0"] >= ran[0]["t0"]]
        hosts = {c["host"] for c in copies}
        ends = r.changes["DeleteVm"] + [c for c in r.changes["RestartVm"] if c["decided"]["t1"] > ran[0]["t0"]]
        faults = [f for f in r.faults(t0 - 10, t1) if f["kind"] == "cut" or hosts & set(f["nodes"])]
        ended = any(c["decided"]["id"] == ran[0]["id"] and c["t0"] < t1 for c in ends)
        moves = [m for m in r.migrations if m["vm"] == vm and m["created"] < t1 and t0 < m["ended"]]
        moves = [m for m in moves if m["source"] in hosts]  # One that brought it here may be reported late.
        if ended or any("method" in m for m in moves) or any(f["kind"] != "storage" for f in faults):
            continue
        what = f"while the storage was {fault['how']} from {t0:.2f}"
        stats = [stat for c in copies for stat in c["stats"] if t0 < stat["t0"] and stat["t1"] < t1]
        if t1 - t0 > TAKES_HOLD + 0.9:  # Each guest is asked twice a second.
            late = [stat["state"] for stat in stats if stat["t0"] > t0 + TAKES_HOLD]
            yield "running" in late, f"{vm} never said that it ran {what}"
        if not moves:
            states = {stat["state"] for stat in stats if stat["pid"] == ran[0]["pid"]}
            yield states <= {"running"}, f"{vm} was {states} {what}"


@rule(51)
def running_means_a_process(r: Record) -> Cases:
    """With 4 s of grace, while nothing is wrong but the storage."""
    for view in itertools.chain(*r.views["vms"].values()):
        if view["state"] == "RUNNING" and all(
            f["kind"] in ("storage", "break_link") for f in r.faults(view["t0"] - 10, view["t1"])
        ):
            had = any(c["t0"] < view["t1"] and view["t0"] - 4 < c["end1"] for c in r.named[view["name"]])
            silent = any(e["how"] in ("hung", "slow") and meets(e, view["t0"] - 4, view["t1"]) for e in r.of["storage"])
            yield had or silent, f"{view['name']} was shown as running at {view['t0']:.0f}"
