"""Rules on real guests, and on what the VMs' and devices' own processes wrote to the history."""
import base64
import collections
import itertools
import json
import subprocess

from google.protobuf import json_format
from workload.messages import class_of, pb

from .guests import kind_of
from .record import EVER, grouped, meets
from .rules import linearizable, rule, said, who
from .site import LEGACY


def is_legacy(r, host, t):
    return [e["legacy"] for e in r.of["agent"] if e["node"] == host and e["t0"] < t][-1]


def told(r, *kinds):
    return grouped([e for e in r.of["history"] if e["what"] in kinds], "vm")


def logged(r):
    return [json.loads(line) for log in r.of["log"] for line in log["lines"] if line.startswith('{"time"') and line[-1] == "}"]


def process(r, e):
    """The copy that wrote that event, if it was seen."""
    return next((c for c in reversed(r.named[e["vm"]]) if c["host"] == e["host"] and c["t0"] < e["t"] < c["end1"]), None)


def answered(r, word):
    return grouped([e for e in r.of["real"] if e["request"] == word and e["answer"].startswith("ok")], "vm")


def orders(r, vm, *methods):
    return [c for method in methods for c in r.changes[method] if c["request"]["name"] == vm]


@rule(5, 6, 7, 8, 9, 101, 180)
def all_that_was_declared_is_loaded(r):
    for vm, events in told(r, "declare", "loaded", "switchover", "run").items():
        declared, loaded, switched = collections.defaultdict(dict), {}, None
        for e in events:
            if e["what"] == "declare":
                declared[e["host"]][e["device"]] = e["generation"]
            elif e["what"] == "loaded":
                loaded[e["attempt"], e["device"]] = e["generation"]
            elif e["what"] == "switchover":
                switched = e
            due = e.get("protocol") == "reusable" or e.get("from") == "migration"
            for device, generation in declared[switched["host"]].items() if due else ():
                has = loaded.get((switched["attempt"], device), -1)
                yield has >= generation, f"{vm} at {e['t']:.2f}: device {device} had {has} of {generation}: {switched}"


@rule(14, 29, 97)
def what_runs_is_what_stopped(r):
    for vm, events in told(r, "run", "stop").items():
        for a, b in itertools.pairwise(events):
            if b.get("from") == "migration":
                yield (a["what"], a["step"], a["digest"]) == ("stop", b["step"], b["digest"]), f"{a}, then {b}"


@rule(12, 98)
def a_run_begins_after_the_last_has_ended(r):
    for vm, events in told(r, "run", "stop").items():
        for a, b in itertools.pairwise(events):
            if a["what"] == b["what"] == "run" and (copy := process(r, a)):
                yield min(copy["end0"], copy["killed"] or EVER) < b["t"], f"{who(copy)} still ran at {b}"
            if vm.startswith("real") and b.get("from") == "resume":
                yield a["host"] == b["host"], f"{vm} resumed at {b['t']:.2f}, after {a}"


@rule(118, 14, 15)
def digests_are_the_references(r):
    spec_class, asked = class_of(pb.DESCRIPTOR.message_types_by_name["Vm"].fields_by_name["spec"].message_type), []
    specs = {c["vm_id"]: c["request"]["spec"] for c in r.changes["CreateVm"]}
    for vm, events in told(r, "run", "input").items():
        inputs = []
        for e in [e for e in events if e["t"] < r.restored and vm.startswith("vm")]:
            if e["what"] == "input":
                inputs[e["sequence"] - 1 :] = [e["input"]]
                continue
            del inputs[e["sequence"] :]
            if (copy := process(r, e)) and copy["id"] in specs and e["from"] != "boot":
                spec = base64.b64encode(json_format.ParseDict(specs[copy["id"]], spec_class()).SerializeToString()).decode()
                asked.append((e, json.dumps({"spec": spec, "step": e["step"], "inputs": inputs}) + "\n"))
    lines = "".join(line for _, line in asked)
    digests = subprocess.run(["baton-reference"], input=lines, text=True, capture_output=True, check=True).stdout.split()
    for (e, _), digest in zip(asked, digests, strict=True):
        yield e["digest"] == digest, f"{e} should have {digest}"


@rule(10, 105)
def every_pause_fits(r):
    """Undone ones too, and beside any fault of other hosts, the controllers, the store or the storage."""
    for vm, events in told(r, "run", "stop").items():
        for a, b in itertools.pairwise(events):
            during = [m for m in r.migrations if m["vm"] == vm and m["created"] < a["t"] < m["ended"]]
            if a["what"] == "stop" and b.get("from") in ("migration", "resume") and during:
                hosts = [host for m in during for host in [m["source"], m.get("destination"), *m.get("earlier_hosts", [])]]
                budget = max(v["settings"]["pause_budget_ms"] for m in during for v in r.views["migrations"][m["name"]])
                if not r.faults(a["t"] - 2, b["t"], hosts):
                    took = (b["t_all"] - a["t"]) * 1000
                    yield took <= budget, f"{vm} stood for {took:.0f} ms of {budget} at {a['t']:.2f} ({b['from']})"


@rule(102, 104, 25)
def a_guest_loses_only_its_allowance(r):
    for m in r.migrations:
        settings, tally = [view["settings"] for view in r.views["migrations"][m["name"]]], m.get("tally", {})
        most = max(each.get("max_guest_loss_ms", max(1000, 3 * each["pause_budget_ms"])) for each in settings)
        lost = (tally.get("guest_lost_us", 0) + tally.get("pause_us", 0) * (not r.faults(m["created"], m["ended"]))) / 1000
        yield lost <= most, f"{m['name']} cost {m['vm']} {lost} ms of {most}"
        yield tally.get("pauses_undone", 0) <= 8, f"{m['name']} undid {tally.get('pauses_undone')} pauses"
    for copy in r.copies if r.clock_held else []:
        for stat in [stat for stat in copy["stats"] if stat["throttle"] and stat["t1"] < r.last_look]:
            during = [m for m in r.migrations if m["vm"] == copy["vm"] and m["created"] < stat["t1"] and stat["t0"] < m["ended"]]
            most = [v["settings"].get("max_throttle_percent", 99) for m in during for v in r.views["migrations"][m["name"]]]
            yield stat["throttle"] <= max(most, default=0), f"{who(copy)} was throttled at {stat['t0']:.2f}"


@rule(9, 5)
def legacy_hosts_are_never_paired_for_regrowth(r):
    regrows = {c["request"]["name"] for c in r.changes["CreateVm"] if any(d["can_regrow"] for d in c["request"]["spec"]["devices"])}
    for vm, events in told(r, "attempt").items():
        for e in [e for e in events if e["phase"] == "precopy" and is_legacy(r, e["host"], e["t"])]:
            yield vm not in regrows or not is_legacy(r, e["peer"], e["t"]), f"{e}"
    for m in [m for m in r.migrations if m.get("failure", {}).get("reason") == "REASON_LEGACY_REGROWTH"]:
        yield m["vm"] in regrows, f"{m['name']}: {m['failure']}"


@rule(78, 35, 106, 11)
def sound_hosts_accuse_nobody(r):
    for line in logged(r):
        if line["message"] in ("transfer_resumed", "protocol_error", "checksum_mismatch"):
            yield line["message"] == "transfer_resumed" or line.get("attempt") in {e["attempt"] for e in r.of["corrupted"]}, f"{line}"
    for e in itertools.chain(*told(r, "claim_refused", "run").values()):
        yield e["what"] == "run" or e["t"] > r.restored, f"{e}"


@rule(231)
def logs_are_json(r):
    for log in [log for log in r.of["log"] if not log["node"].startswith("store")]:
        odd = [line for line in log["lines"] if not line.startswith('{"time"') and not line[1:5].isdigit()]
        yield not odd, f"a log has lines that begin {odd[:1] and odd[0].split()[0]}"


@rule(3, 98, 21)
def real_disks_are_linearizable(r):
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


@rule(97, 14, 180)
def real_guests_find_their_state_whole(r):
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


@rule(17, 172, 176)
def qemu_dies_only_if_it_is_killed(r):
    for line in [line for line in logged(r) if line["message"] == "process_failed" and "QEMU" in line["detail"]]:
        yield "SIG" not in line["detail"] or "SIGKILL" in line["detail"], line["detail"]


@rule(16, 17, 179, 98)
def real_guests_reboot_only_for_cause(r):
    """An order, the death of its last copy, or that of a destination which it had been given up to."""
    for vm, events in told(r, "run", "gave_up").items():
        for a, b in itertools.pairwise(events if vm.startswith("real") else []):
            if b.get("from") in ("boot", "restart"):
                began = max(e["t"] for e in events if e["t"] < b["t"] and e.get("from") in ("boot", "restart"))
                asked = [c for c in orders(r, vm, "StopVm", "RestartVm", "DeleteVm") if meets(c, began - 1, b["t"])]
                its = r.named[vm] if a["what"] == "gave_up" else [c for c in r.named[vm] if c["host"] == a["host"]]
                killed = [c for c in its if c["killed"] and a["t"] - 5 < c["killed"] < b["t"]]
                yield asked or killed, f"{vm} booted at {b['t']:.2f}, after {a['what']} on {a['host']} at {a['t']:.2f}"
                if b["from"] == "boot":
                    yield [c for c in orders(r, vm, "StartVm", "CreateVm") if meets(c, a["t"], b["t"])], f"{b} is no restart"


@rule(99)
def connections_outlast_moves(r):
    for vm, stats in answered(r, "stat").items():
        for op in [op for op in r.of["real"] if op["vm"] == vm and "error" in op]:
            boots = [s["answer"].split()[1] for s in [s for s in stats if s["t1"] < op["t1"]][-1:] + [s for s in stats if s["t0"] > op["t1"]][:1]]
            hosts = [c["host"] for c in r.named[vm] if c["t0"] < op["t1"] and op["t0"] < c["end1"]]
            excused = op["error"] == "TimeoutError" and r.faults(op["t0"] - 2, op["t1"], hosts)
            yield len(boots) < 2 or boots[0] != boots[1] or excused, f"{op}"


@rule(176, 177, 120)
def stopped_means_stopped(r):
    runs = told(r, "run")
    for views in r.views["vms"].values():
        for view in [view for view in views if view["state"] == "STOPPED"]:
            vm = view["name"]
            starts = [c["t0"] for c in orders(r, vm, "StartVm", "CreateVm") if c["t1"] > view["t0"]]
            yield not any(view["t1"] < e["t"] < min(starts, default=r.restored) for e in runs[vm]), f"{vm} ran after {view['t0']:.0f}"
            alive = [c for c in r.named[vm] if c["t1"] < view["t0"] and view["t1"] < c["end0"] and c["host"] == view["host"]]
            yield not alive, f"{vm} was stopped at {view['t0']:.0f}, with a process"
            writes = orders(r, vm, "StopVm", "StartVm", "CreateVm")
            yield any(c["method"] == "StopVm" for c in r.possible(writes, view["t0"], view["t1"])), f"{vm} stopped unasked by {view['t0']:.0f}"
    for stop in [c for c in r.changes["StopVm"] if c["sure"] and r.calm]:
        yield any(c["t1"] > stop["t0"] for c in orders(r, stop["request"]["name"], "StartVm", "DeleteVm")), f"{said(stop)} did nothing"


@rule(29, 30, 120)
def outcomes_match_the_runs(r):
    events = told(r, "attempt", "switchover", "run")
    for m in r.migrations if r.calm else []:
        own, last, moved = {e["attempt"] for e in events[m["vm"]] if e.get("migration") == m["name"]}, None, []
        for e in [e for e in events[m["vm"]] if e["t"] < r.restored]:
            last = e["attempt"] if e["what"] == "switchover" else last
            moved += [e] * (e.get("from") == "migration" and last in own)
        lived = [e for e in moved if (copy := process(r, e)) and copy["end0"] > m["ended"]]
        yield moved if m["state"] == "COMPLETED" else not lived, f"{m['name']} of {m['vm']} is {m['state']}: {moved}"


@rule(51)
def running_means_a_process(r):
    """With 4 s of grace, while nothing is wrong but the storage."""
    for view in itertools.chain(*r.views["vms"].values()):
        if view["state"] == "RUNNING" and all(f["kind"] in ("storage", "break_link") for f in r.faults(view["t0"] - 10, view["t1"])):
            had = any(c["t0"] < view["t1"] and view["t0"] - 4 < c["end1"] for c in r.named[view["name"]])
            silent = any(e["how"] in ("hung", "slow") and meets(e, view["t0"] - 4, view["t1"]) for e in r.of["storage"])
            yield had or silent, f"{view['name']} was shown as running at {view['t0']:.0f}"


@rule(28, 27, 24)
def stalls_and_hangs_are_true(r):
    for m in r.migrations:
        failure = m.get("failure", {}) if m["state"] == "FAILED" else {}
        if failure.get("reason") == "REASON_STALLED":
            deadline = min(view["settings"]["deadline_ms"] for view in r.views["migrations"][m["name"]]) / 1000
            yield m["ended"] - m["created"] > 0.45 * deadline, f"{m['name']} was called stalled too soon"
            yield kind_of(m["vm"]) not in ("still", "slow", "many"), f"{m['name']} of {m['vm']}: {failure}"
        if failure.get("reason") == "REASON_DEVICE":
            yield r.faults(m["created"] - 2, m["ended"]), f"{m['name']}: {failure}"
