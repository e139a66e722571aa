"""The rules. Each yields (held, what) for every case that the record lets it judge. doctor.py makes each one fail."""
import collections
import itertools
import json
from pathlib import Path

from .guests import kind_of
from .record import EVER, OVER, UNKNOWN, Record, grouped, meets
from .site import FLEET_LIMIT

RULES = {}
REFUSALS = ("NOT_FOUND", "ALREADY_EXISTS", "FAILED_PRECONDITION", "RESOURCE_EXHAUSTED", "INVALID_ARGUMENT")


def rule(*promises):
    def add(function):
        RULES[function.__name__] = function, promises
        return function

    return add


def who(copy):
    return f"{copy['vm']} (pid {copy['pid']} on {copy['host']}, {copy['t1']:.2f} to {copy['end0']:.2f})"


def said(call):
    request = {key: value for key, value in call["request"].items() if key not in ("etag", "spec")}
    return f"{call['method']} {request} at {call['t0']:.2f}"


def in_order(views):
    """Each view, with the one that ended last before it began."""
    ended, i = sorted(views, key=lambda view: view["t1"]), 0
    for view in sorted(views, key=lambda view: view["t0"]):
        while i < len(ended) and ended[i]["t1"] < view["t0"]:
            i += 1
        for earlier in ended[max(0, i - 3) : i]:
            yield earlier, view


def linearizable(name, writes, reads):
    """Values are unique. Each must own a stretch of time that holds a moment of its write and of each of its reads."""
    by_value, zones = {write["value"]: write for write in writes}, []
    reads_of = grouped(reads, "value")
    for read in reads:
        write = by_value.get(read["value"])
        yield bool(write) and write["t0"] <= read["t1"], f"{name} showed {read['value']} at {read['t0']:.2f}, unwritten"
    for value, write in by_value.items():
        ops = [write] + reads_of[value]
        zones.append((min(op["t1"] for op in ops), max(op["t0"] for op in ops), value))
    for a, b in itertools.combinations(zones, 2):
        if a[0] < b[1] and b[0] < a[1]:
            yield False, f"{name}: {a[2]} ({a[0]:.3f}, {a[1]:.3f}) and {b[2]} ({b[0]:.3f}, {b[1]:.3f}) each precede the other"


# Guests and their processes


@rule(12, 50, 61, 77, 87)
def one_copy_runs(r):
    for copies in r.named.values():
        for a, b in itertools.permutations([copy for copy in copies if copy["runs"]], 2):
            if a["t0"] < b["end1"] and b["t0"] < a["end1"]:
                first = b["runs"][0]
                again = [run for run in a["runs"] if first["t1"] < run["t0"] and run["t1"] < min(b["end0"], b["killed"] or EVER)]
                yield not (again and a["runs"][0]["t1"] < first["t0"]), f"{who(a)} ran beside {who(b)}"


@rule(1, 2, 3, 15, 21, 22, 58, 60)
def slots_are_linearizable(r):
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
def state_is_identical(r):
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
def no_copy_is_ended_without_cause(r):
    """A restart ends one process at most, and only the one that its caller saw."""
    used = set()
    for copy in sorted(r.copies, key=lambda copy: copy["end0"]):
        if copy["runs"] and copy["end0"] < EVER and not copy["killed"]:
            asked = lambda method: [  # noqa: E731
                c for c in r.changes[method] if c["decided"]["id"] == copy["id"] and c["t0"] < copy["end1"] < r.restored
            ]
            heirs = [o for o in r.named[copy["vm"]] if copy["t0"] <= o["t0"] < copy["end1"] and o["host"] != copy["host"]]
            moved = any(o["end1"] > copy["runs"][-1]["t0"] and (o["runs"] or o["killed"] or o["end0"] > copy["end1"]) for o in heirs)
            restarts = [c for c in asked("RestartVm") if c["t0"] not in used and c["decided"]["t1"] > copy["t0"]]
            used.update(c["t0"] for c in restarts[: not moved])
            yield moved or restarts or asked("DeleteVm"), f"{who(copy)} was ended"


@rule(5, 6, 8)
def no_switchover_before_the_state_is_loaded(r):
    for copy in r.copies:
        load = {"slow": 1.5, "livelocked": EVER}.get(kind_of(copy["vm"]))
        sources = [o for o in r.named[copy["vm"]] if o["t1"] < copy["t0"] and o["runs"] and o["runs"][-1]["t0"] > copy["t1"]]
        if load and sources:
            yield not copy["runs"] or copy["runs"][0]["t1"] > copy["t0"] + load, f"{who(copy)} ran too soon"


@rule("api.md RestartVm")
def a_restart_is_made(r):
    for change in [c for c in r.changes["RestartVm"] if c["sure"] and r.calm]:
        settled = min(e["t1"] for e in r.of["settled"] if e["t1"] > change["t0"])
        for copy in r.named[change["request"]["name"]]:
            if copy["runs"] and copy["runs"][0]["t1"] < change["t0"] < copy["end0"]:
                yield copy["end0"] < settled + 2, f"{who(copy)} outlived {said(change)}"


@rule(13, 20, 36, 37, 51, 57, 79, 4)
def everything_settles(r):
    for event in r.of["settled"]:
        yield not event["left"], f"at {event['t1']:.2f} (load {event['load']:.0f}): {event['left']}"
    for event in r.of["probe"]:
        yield event["ok"], f"{event['vm']} confirmed no write at {event['t0']:.2f}"
    for event in r.of["exit"]:
        yield False, f"{event['node']} ended by itself, with {event['status']}"


@rule(80, 16)
def storage_faults_stop_no_guest(r):
    """Of a VM that has been where it is since before the fault, while nothing else is wrong."""
    by_pid = {copy["pid"]: copy for copy in r.copies}
    for fault in [e for e in r.of["storage"] if e["how"] != "slow"]:
        for op in [op for op in r.of["guest"] if fault["t0"] < op["t0"] < fault["t1"] and "write" in op["request"]]:
            copy, others = by_pid[op["pid"]], [f for f in r.faults(fault["t0"] - 10, op["t1"]) if f["kind"] != "storage"]
            stays = copy["runs"] and copy["runs"][0]["t1"] < fault["t0"] - 15 and copy["runs"][-1]["t0"] > op["t1"] + 1
            if stays and not others:
                yield op["answer"] != "", f"{who(copy)} did not answer at {op['t0']:.2f}; the storage was {fault['how']}"


# Migrations


@rule(29, 26, 34)
def completed_means_moved_in_time(r):
    asked = {c["reply"].get("name"): c["request"]["destination"] for c in r.changes["StartMigration"]}
    for m in r.migrations:
        if m["state"] == "COMPLETED":
            shown = min(view["t1"] for view in r.views["migrations"][m["name"]] if view["state"] in OVER)
            there = [c for c in r.named[m["vm"]] if c["host"] == m["destination"] and m["created"] - 0.2 < c["t1"]]
            waits = lambda copy: any(s["t0"] > shown and s["state"] == "incoming" for s in copy["stats"])  # noqa: E731
            yield any(copy["t0"] < shown and not waits(copy) for copy in there), f"{m['name']} was complete at {shown:.2f}, and {m['vm']} did not run there"
            yield asked.get(m["name"]) in (None, "", m["destination"]), f"{m['name']} went to another host"
            limit = max(view["settings"].get("deadline_ms", EVER) for view in r.views["migrations"][m["name"]])
            retuned = any(c["request"]["name"] == m["name"] for c in r.changes["UpdateMigration"])
            left = [c for c in r.named[m["vm"]] if c["host"] == m["source"] and c["t1"] < m["finished"] - 0.5 and c["runs"]]
            if left and not retuned:
                over = left[-1]["runs"][-1]["t0"] - m["started"] - limit / 1000
                yield over < 1, f"{m['name']} switched over {over:.2f} s after its deadline"


@rule(30, 27, 25)
def failed_means_clean(r):
    for m in r.migrations:
        if m["state"] == "FAILED":
            shown = min(view["t1"] for view in r.views["migrations"][m["name"]] if view["state"] in OVER)
            for copy in r.named[m["vm"]]:
                arrived = any(stat["state"] == "incoming" for stat in copy["stats"])
                if arrived and m["started"] < copy["t0"] and copy["t1"] < m["finished"] - 0.2:
                    rivals = [o for o in r.migrations if o["vm"] == m["vm"] and m["created"] < o["created"] < copy["t1"]]
                    yield rivals or copy["end0"] < shown, f"{m['name']} had failed at {shown:.2f}, beside {who(copy)}"
            failure = m.get("failure", {})
            yield failure.get("reason") and failure.get("detail"), f"{m['name']} failed with no reason"
            if not r.faults(m["created"] - 15, m["finished"]) and kind_of(m["vm"]) != "livelocked":
                untrue = failure.get("reason") in ("REASON_PEER_LOST", "REASON_CHECKSUM", "REASON_DEVICE")
                yield not untrue, f"with no fault, {m['name']} failed at {m['finished']:.2f}: {failure}"
            if failure.get("reason") == "REASON_DEADLINE":
                took = m["finished"] - min(m["started"], m["created"])
                yield took > m["settings"]["deadline_ms"] / 1000 - 1, f"{m['name']} had only {took:.2f} s: {failure}"


@rule(10)
def pauses_fit_the_budget(r):
    for m in r.migrations:
        if m["state"] == "COMPLETED" and not r.faults(m["started"] - 3, m["finished"], [m["source"], m["destination"]]):
            if not any(c["request"]["name"] in (m["name"], m["vm"]) and meets(c, m["created"], m["finished"])
                       for c in r.changes["UpdateMigration"] + r.changes["SetVmPolicy"]):
                pause = m["tally"].get("pause_us", 0) / 1000
                yield pause <= m["settings"]["pause_budget_ms"], f"{m['name']} paused for {pause} ms at {m['finished']:.2f}"


@rule(31, 33)
def what_is_over_takes_no_settings(r):
    for change in [c for c in r.changes["UpdateMigration"] if c["sure"]]:
        name = change["request"]["name"]
        over = [v for v in r.views["migrations"][name] if v["state"] in (*OVER, "CLEANING_UP")]
        over += [c for c in r.changes["CancelMigration"] if c["sure"] and c["request"]["name"] == name]
        yield all(each["t1"] > change["t0"] for each in over), f"{said(change)} was accepted"
    for change in [c for c in r.changes["CancelMigration"] if c["sure"]]:
        most = max(view.get("attempts", 0) for view in r.views["migrations"][change["request"]["name"]])
        yield most == change["reply"].get("attempts", 0), f"an attempt was opened after {said(change)}"


@rule(34, 42, 45)
def limits_hold(r):
    drains = {name: views[0].get("limits", {}) for name, views in r.views["drains"].items()}
    for call in r.ok["ListMigrations"]:
        items = call["reply"].get("migrations", [])
        running, when = [m for m in items if m["state"] == "RUNNING"], f"at {call['t0']:.2f}"
        holding = [m["vm"] for m in items if m["state"] in ("RUNNING", "QUEUED")]
        yield len(holding) == len(set(holding)), f"a VM had two migrations {when}"
        yield len(running) <= FLEET_LIMIT, f"{len(running)} migrations ran {when}"
        for drain, its in grouped(running, "drain").items():
            limits = drains.get(drain, {})
            yield len(its) <= limits.get("parallel", EVER), f"drain {drain} had {len(its)} migrations {when}"
            yield max(map(len, grouped(its, "source").values())) <= limits.get("per_host", EVER), f"{drain} per host {when}"
    for views in r.views["hosts"].values():
        for host in views:
            yield host.get("vms", 0) + host.get("reserved_slots", 0) <= host["vm_slots"], f"overbooked: {host}"


# Drains and cordons


@rule(38, 40)
def empty_means_empty(r):
    for host, name, t0, t1 in r.cordons:
        safe = [v["t1"] for v in r.views["hosts"][host] if v.get("safe_to_reboot") and t0 <= v["t0"] and v["t1"] <= t1]
        for copy in r.on[host] if safe else []:
            yield not (min(safe) < copy["end0"] and copy["t1"] < t1), f"{who(copy)}, though safe from {min(safe):.2f}"
        done = [v["t1"] for v in r.views["drains"].get(name, []) if v["state"] == "FINISHED"]
        going = [v["t0"] for v in r.views["drains"].get(name, []) if v["state"] not in OVER]
        if done and t0 < max(going, default=0):
            for copy in r.on[host]:
                ran = any(min(done) < run["t0"] and run["t1"] < t1 for run in copy["runs"])
                yield not ran, f"{who(copy)} ran, though {name} was finished at {min(done):.2f}"


@rule(38, 44)
def a_drains_figures_agree(r):
    for name, views in r.views["drains"].items():
        for view in views:
            finished = view["state"] == "FINISHED"
            yield (view.get("percent_done") == 100) == finished, f"its percentage: {view}"
            parts = sum(view.get(key, 0) for key in ("vms_moved", "vms_moving", "vms_blocked"))
            yield parts <= view.get("vms_total", 0), f"its counts: {view}"
            yield not finished or view.get("vms_moved") == view.get("vms_total"), f"its counts: {view}"


@rule(39, 42)
def cordons_and_pauses_keep_work_out(r):
    for host, name, t0, t1 in r.cordons:
        for change in r.changes["CreateVm"]:
            if change["sure"] and t0 < change["t0"] and change["t1"] < t1:
                yield change["reply"].get("host") != host, f"{said(change)} went to {host}, under {name}"
        for m in r.migrations:
            if t0 + 0.1 < m["started"] and m["ended"] < t1 and m["state"] in ("COMPLETED", "RELOCATED"):
                yield m["destination"] != host, f"{m['name']} went to {host}, under {name}"
    for pause in [c for c in r.changes["PauseDrain"] if c["sure"]]:
        drain = pause["request"]["name"]
        resumed = [c["t0"] for c in r.changes["ResumeDrain"] if c["request"]["name"] == drain and c["t1"] > pause["t0"]]
        for m in [m for m in r.migrations if m.get("drain") == drain]:
            yield not pause["t1"] + 0.05 < m["created"] < min(resumed, default=EVER), f"{m['name']} after {said(pause)}"


@rule(41, 47)
def only_its_owner_lifts_a_cordon(r):
    for change in [c for c in r.changes["CordonHosts"] + r.changes["StartDrain"] if c["sure"]]:
        name, owner, selector = change["reply"]["name"], change["who"].replace("-", ":"), change["request"]["selector"]
        for host in selector.get("hosts", []) + [h for h in r.rack if r.rack[h] in selector.get("racks", [])]:
            lifts = [
                c["t0"]
                for c in r.changes["UncordonHosts"] + r.changes["UndrainHosts"]
                if (c["request"]["owner"] or c["who"].replace("-", ":")) == owner
                and c["decided"]["t1"] > change["t0"]
                and (c["request"].get("cordon") == name or host in c["request"].get("selector", {}).get("hosts", []))
                and (c["method"], change["method"]) != ("UndrainHosts", "CordonHosts")
            ]
            for view in r.views["hosts"][host]:
                if change["t1"] < view["t0"] and view["t1"] < min(lifts, default=EVER):
                    has = name in [cordon["name"] for cordon in view.get("cordons", [])]
                    yield has, f"{host} lacked the cordon of {said(change)}"


# The API


@rule(48, 49, 71)
def a_key_has_one_outcome(r):
    for change in r.all_changes:
        outcomes = {(a["status"], a.get("reply", {}).get("name")) for a in change["answers"]}
        ids = {a.get("reply", {}).get("id") or a.get("reply", {}).get("lease") for a in change["answers"]} - {None}
        yield len(outcomes) <= 1 and len(ids) <= 1, f"{said(change)}: {[(a['status'], a.get('said'), round(a['t0'], 2)) for a in change['answers']]}"
        viewer = change["who"].startswith("viewer")
        for each in change["tries"]:
            allowed = ("PERMISSION_DENIED",) if viewer else ("OK", *REFUSALS)
            yield each["status"] in allowed + UNKNOWN, f"{said(each)}: {each['status']} {each.get('said')}"


@rule(53, 47, 48, 49, 94)
def the_audit_trail_is_whole(r):
    entries = grouped(r.final["entries"], lambda entry: (entry["call"], entry.get("caller")))
    asked = grouped(sum(r.changes.values(), []), lambda c: (c["method"], c["who"].replace("-", ":")))
    for key in (set(entries) | set(asked)) - {key for key in entries if key[0] == "CreateCluster"}:
        sure = [c for c in asked[key] if c["sure"] and (key[0] != "TakeRolloutHost" or c["reply"].get("host"))]
        yield len(sure) <= len(entries[key]) <= len(asked[key]), f"{key}: {len(sure)} accepted, {len(entries[key])} audited"
        for flag, word in [("budget", "own budgets"), ("emergency", "an emergency")]:
            used = sum(bool(c["request"].get("overrides", {}).get(flag)) for c in sure)
            yield used <= sum(word in e.get("subject", "") for e in entries[key]), f"{key}: an override is not audited"
    place = {e["subject"].split()[0]: i for i, e in enumerate(r.final["entries"]) if e["call"] == "StartMigration"}
    starts = [c for c in r.changes["StartMigration"] if c["reply"].get("name") in place]
    for a, b in in_order(starts):
        yield place[a["reply"]["name"]] > place[b["reply"]["name"]], f"the trail has {said(a)} after {said(b)}"
        yield a["reply"]["name"] < b["reply"]["name"], f"by their names, {said(a)} is after {said(b)}"


@rule(46, 32, 44, 38, 1)
def answers_never_go_back(r):
    rising = {"vms": ["epoch"], "hosts": ["run"], "migrations": ["attempts", "percent_done"], "drains": ["percent_done"]}
    for kind in [*rising, "rollouts"]:
        for name, views in r.views[kind].items():
            for a, b in in_order(views):
                fields = [f for f in rising.get(kind, []) if b.get(f, 0) < a.get(f, 0) and b["state"] != "DELETING"]
                final = a["state"] == "DELETING" if kind == "vms" else a["state"] in OVER
                fields += ["state"] * (a["state"] != b["state"] and (final or b["state"] == "QUEUED"))
                yield not fields, fields and f"{name}: {[(f, a.get(f), b.get(f)) for f in fields]} at {b['t0']:.2f} by {b['by']}"


def settings_written(r):
    """(what was set, the change, its value) for every setting that is a plain register."""
    for change in r.changes["SetHostLabels"]:
        values = {**change["request"].get("set", {}), **dict.fromkeys(change["request"].get("remove", []))}
        for host, (key, value) in itertools.product(change["request"]["selector"]["hosts"], values.items()):
            yield ("hosts", host, "labels", key), change, value
    for change in r.changes["SetHostBandwidth"]:
        request, field = change["request"], "cap_bytes_per_s"
        yield ("hosts", request["selector"]["hosts"][0], "link", field), change, request["bandwidth"][field]
    for change in r.changes["UpdateDrain"]:
        yield ("drains", change["request"]["name"], "limits", "cap_bytes_per_s"), change, change["request"]["cap_bytes_per_s"]
    for (vm, field), writes in list(r.policy_writes.items()):
        for write in writes:
            yield ("vms", vm, "policy", field), write, write["value"]


@rule(46, 47, 49, "rollouts.md Labels")
def settings_read_as_written(r):
    removed = {c["request"]["name"] for c in r.changes["RemoveHost"]}
    for (kind, name, part, key), written in grouped(settings_written(r), lambda each: each[0]).items():
        writes = [{**change, "value": value} for _, change, value in written]
        writes += [{"value": None, "t0": -EVER, "t1": -EVER, "sure": True}] * (kind != "vms")
        for view in r.views[kind][name] if name not in removed else []:
            value, allowed = view.get(part, {}).get(key) or None, r.possible(writes, view["t0"], view["t1"])
            held = any(value == write["value"] for write in allowed)
            yield held, held or f"{key} of {name} was {value} at {view['t0']:.0f}, after {[w['value'] for w in allowed]}"


@rule(66, "api.md Requests that arrive late")
def late_requests_are_refused(r):
    subjects = [(what, change) for what, change, _ in settings_written(r) if change["method"] != "CreateVm"]
    for method in ("PauseRollout", "ResumeRollout", "StartRollout"):
        subjects += [("rollouts", change) for change in r.changes[method]]
    for method in ("StartMigration", "RestartVm"):
        subjects += [((method, change["decided"]["id"]), change) for change in r.changes[method]]
    subjects += [("fencing", change) for change in r.changes["SetFencing"]]
    subjects += [(c["request"]["name"], c) for c in r.changes["PauseDrain"] + r.changes["ResumeDrain"]]
    for pairs in grouped(subjects, lambda each: each[0]).values():
        for late, other in itertools.permutations([change for _, change in pairs if change["sure"]], 2):
            overtaken = late["decided"]["t1"] < other["t0"] and other["t1"] < late["t0"]
            yield not overtaken, overtaken and f"{said(late)} was decided before {said(other)}, and undid it"
    backup = max([c["t1"] for c in r.of["command"] if "backup" in c["words"]], default=EVER)
    losses = [e for e in r.of["restoring"] if not e.get("stormy")]
    spans = [(max(c["t1"] for c in r.of["command"] if "backup" in c["words"] and c["t1"] < e["t0"]), e["t0"]) for e in losses]
    for call in r.of["call"]:
        if call.get("decided") and any(a < call["decided"]["t0"] and call["decided"]["t1"] < b < call["t0"] - 1 for a, b in spans):
            nothing = call["method"] == "TakeRolloutHost" and not call.get("reply", {}).get("host")
            yield call["status"] != "OK" or nothing, f"{said(call)} was accepted, though a restore lost its etag"


@rule(47, 50, 3)
def vms_come_and_go_as_asked(r):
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
def right_records_never_disagree(r):
    for views in [*r.views["vms"].values(), *r.views["unrecorded"].values()]:
        for vm in views:
            yield vm["state"] not in ("MISSING", "UNRECORDED"), f"{vm['name']} was {vm['state']} at {vm['t0']:.0f}"


@rule(52)
def pages_give_every_item(r):
    for listing in [each for each in r.listings if each["kind"] in r.views]:
        kind, names = listing["kind"], [item["name"] for item in listing["items"] if item["state"] != "UNRECORDED"]
        yield len(names) == len(set(names)), f"the pages of {kind} at {listing['t0']:.2f} repeat an item"
        for views in [views for views in r.views[kind].values() if views]:
            there = views[0]["t1"] < listing["t0"] and views[-1]["t0"] > listing["t1"]
            if there and not any(v["state"] in ("DELETING", "REMOVED") for v in views if kind in ("vms", "hosts")):
                yield views[0]["name"] in names, f"the pages of {kind} at {listing['t0']:.2f} lack {views[0]['name']}"


@rule(52)
def watches_miss_no_ending(r):
    told = grouped(r.of["watched"], "number")
    for stream in [s for s in r.of["stream"] if s["method"] == "WatchMigrations" and s["t1"] < r.restored]:
        heard, wanted = grouped(told[stream["number"]], "name"), stream["request"]
        for a, b in [pair for items in heard.values() for pair in itertools.pairwise(items)]:
            yield a["attempts"] <= b["attempts"] and (a["state"] not in OVER or a["state"] == b["state"]), f"{a}, {b}"
        if stream["status"] == "DEADLINE_EXCEEDED" and all(f["nodes"][0].startswith("host") for f in r.faults(stream["t0"] - 8, stream["t1"])):
            for m in r.migrations:
                hosts = [m["source"], m.get("destination", ""), *m.get("earlier_hosts", [])]
                if (wanted.get("host") in hosts or wanted.get("vm") == m["vm"]) and m["finished"] < stream["t1"] - 3:
                    ended = any(item["state"] in OVER for item in heard[m["name"]])
                    yield ended or stream["t1"] - stream["t0"] < 1, f"the watch {stream} missed the end of {m['name']}"


# Events


def matches(wanted, event):
    kind, host = event["kind"] in wanted.get("kinds", [event["kind"]]), wanted.get("host") in (None, event.get("host"))
    return kind and host and (event.get("failure") or not wanted.get("only_failures"))


@rule(90)
def a_cursor_gives_each_event_once(r):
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


@rule(90)
def migrations_drains_and_rollouts_have_their_events(r):
    failed = collections.Counter(event["name"] for event in r.events["MIGRATION_FAILED"])
    for m in r.final["migrations"] if r.calm else []:
        yield failed[m["name"]] == (m["state"] == "FAILED"), f"{m['name']} is {m['state']}, with {failed[m['name']]} events"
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
    told = {(event["name"], event["host"]) for event in r.events["ROLLOUT_HOST_FAILED"]}
    reports = [c for c in r.changes["ReportRolloutHost"] if c["request"]["state"] == "FAILED"]
    pair = lambda change: (change["request"]["rollout"], change["request"]["host"])  # noqa: E731
    yield {pair(c) for c in reports if c["sure"]} <= told <= set(map(pair, reports)), f"failed hosts' events: {told}"


@rule(90)
def hosts_have_their_events(r):
    for host, views in r.views["hosts"].items():
        told = [e for e in r.final["events"] if e.get("host") == host and e["kind"].startswith("HOST_")]
        for state, run in {(view["state"], view["run"]) for view in views if view["t1"] < r.last_look}:
            for kind in {"HOST_STARTED", f"HOST_{state}"} - {"HOST_UP"}:
                found = [e for e in told if e["kind"] == kind and str(run) in e.get("detail", str(run))]
                yield found and (len(found) == 1 or kind in ("HOST_UNREACHABLE", "HOST_REMOVED")), f"{host}, run {run}: {len(found)} {kind}"
        for a, b in itertools.pairwise(told):
            yield b["kind"] != "HOST_BACK" or a["kind"] == "HOST_UNREACHABLE", f"{a}, then {b}"
            yield (a["kind"], b["kind"]) != ("HOST_UNREACHABLE",) * 2, f"{a}, then {b}"
        yield not r.calm or told[-1]["kind"] in ("HOST_BACK", "HOST_STARTED"), f"{host} is up, after {told[-1]}"


@rule(90)
def crashes_have_their_events(r):
    """The only copy of a VM that was shown as running is killed, and the VM later runs again."""
    for copy in [copy for copy in r.copies if copy["killed"] and copy["runs"] and r.clock_held and r.calm]:
        same = [o for o in r.named[copy["vm"]] if o is not copy and o["id"] == copy["id"] and o["runs"]]
        later = [o for o in same if o["runs"][-1]["t0"] > copy["killed"]]
        shown = [v for v in r.views["vms"][copy["id"]] if copy["runs"][0]["t1"] < v["t0"] and v["t1"] < copy["killed"]]
        asked = [c for c in r.changes["RestartVm"] + r.changes["DeleteVm"] if c["decided"]["id"] == copy["id"]]
        if later and later[0]["t0"] > copy["killed"] - 0.03 and any(view["state"] == "RUNNING" for view in shown):
            again = later[0]["runs"][0]["t1"]
            if not any(meets(c, copy["t0"], again + 1) for c in asked):
                told = [e for e in r.final["events"] if e.get("vm") == copy["vm"] and r.at(e["at"]) > copy["killed"] - 0.01]
                kinds = [event["kind"] for event in told if r.at(event["at"]) < again + 0.5]
                where = f"{who(copy)} was killed, and ran on {later[0]['host']} at {again:.2f}, with events {kinds}"
                yield {"VM_CRASHED", "VM_LOST"} & set(kinds), f"no crash: {where}"
                gone = any(c["method"] == "DeleteVm" for c in asked)
                yield gone or any(event["kind"] == "VM_RESTARTED" for event in told), f"no restart: {where}"


@rule(90)
def events_of_crashes_are_true(r):
    for vm, events in grouped(r.events["VM_CRASHED"] + r.events["VM_RESTARTED"], "vm").items() if r.clock_held else []:
        for kind, told in grouped(events, "kind").items():
            for before, event in itertools.pairwise([{"at": 0}] + told):
                t0, t1 = r.at(before["at"]) - 15, r.at(event["at"]) + 0.1
                causes = [c for c in r.named[vm] if c["killed"] and t0 < c["killed"] < t1]
                causes += [c for c in r.changes["RestartVm"] if kind == "VM_RESTARTED" and c["request"]["name"] == vm and c["t0"] < t1]
                yield causes, f"{kind} of {vm} at {t1:.2f} ({event['detail']}), though nothing had ended it"


# Rollouts and policies


@rule(91)
def a_worker_has_an_empty_host_alone(r):
    leases = [lease for lease in r.of["lease"] if lease["t0"] < lease["t1"]]
    for lease in leases:
        host, what = lease["host"], f"{lease['worker']} held {lease['host']} from {lease['t0']:.2f} to {lease['t1']:.2f}"
        for copy in r.on[host]:
            yield not (copy["t1"] < lease["t1"] and lease["t0"] < copy["end0"]), f"{what}, beside {who(copy)}"
        for view in [v for v in r.views["hosts"][host] if lease["t0"] < v["t0"] and v["t1"] < lease["t1"]]:
            yield view.get("cordoned") and not view.get("vms"), f"{what}, and it was in service"
        for other in [other for other in r.of["lease"] if other["host"] == host and other is not lease]:
            yield not lease["t0"] < other["t0"] < lease["t1"], f"{what}, and {other['worker']} from {other['t0']:.2f}"


@rule(92)
def a_rollout_keeps_its_limits(r):
    out = lambda counts: counts.get("emptying", 0) + counts.get("ready", 0)  # noqa: E731
    for name, views in r.views["rollouts"].items():
        for view in [view for view in views if "limits" in view]:
            yield out(view.get("counts", {})) <= view["limits"]["max_hosts"], f"{name} had too many out at {view['t0']:.0f}"
            for rack in view.get("racks", []):
                most = view["limits"].get("max_per_rack", EVER)
                yield out(rack.get("counts", {})) <= most, f"{name} had too many of {rack['name']} out at {view['t0']:.0f}"
        resumes = [c for c in r.changes["ResumeRollout"] if c["request"]["name"] == name]
        repairs = [c for c in r.changes["ReportRolloutHost"] if "lease" not in c["request"]]
        for take in [c for c in r.changes["TakeRolloutHost"] if c["reply"].get("host") and c["request"]["rollout"] == name]:
            for view in [v for v in views if v["t1"] < take["t0"] and v["state"] != "RUNNING"][-1:]:
                undone = resumes + repairs * (view["state"] == "HALTED")
                yield any(meets(c, view["t0"], take["t1"]) for c in undone), f"{name} was {view['state']} at {said(take)}"
    for call in r.ok["ListRollouts"]:
        going = [each["name"] for each in call["reply"].get("rollouts", []) if each["state"] not in OVER]
        yield len(going) <= 1, f"{going} were unfinished together"


@rule(93)
def a_finished_rollout_has_maintained_every_host(r):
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
def a_vms_own_budget_holds(r):
    for m in r.migrations:
        for view in [v for v in r.views["migrations"][m["name"]] if not v.get("overrides", {}).get("budget")]:
            when = (view["t0"] - 1, view["t1"]) if view["state"] == "RUNNING" else (m["created"] - 0.1, m["ended"])
            if view["state"] == "RUNNING" and r.faults(view["t0"] - 8, view["t1"]):
                when = (m["created"] - 0.1, view["t1"])
            settings = {"max_guest_loss_ms": max(1000, 3 * view["settings"]["pause_budget_ms"]), **view["settings"]}
            for field in ("pause_budget_ms", "max_guest_loss_ms") if view["t0"] < m["finished"] + 2 else ():
                own = max(value or EVER for value in r.policy(r.vm_of(m), field, *when))
                yield settings[field] <= own, f"{m['name']} ({view['state']}) had {field} {settings[field]}, and {m['vm']} asks for {own}"


@rule(95)
def groups_stay_apart(r):
    for call in r.ok["ListVms"]:
        vms = [vm for vm in call["reply"].get("vms", []) if vm.get("policy", {}).get("group") and vm["state"] != "DELETING"]
        for a, b in itertools.combinations(vms, 2):
            if a["policy"]["group"] == b["policy"]["group"]:
                place = r.rack.get if "spread" in {**a["policy"], **b["policy"]} else str
                yield place(a["host"]) != place(b["host"]), f"{a['name']} and {b['name']} shared {place(a['host'])} at {call['t0']:.0f}"


@rule(34)
def vms_stay_in_their_pool(r):
    writes = grouped([(what[1], {**c, "value": v}) for what, c, v in settings_written(r) if what[3] == "pool"], lambda w: w[0])
    for m in [m for m in r.migrations if m["state"] in ("COMPLETED", "RELOCATED")]:
        first = [{"value": None, "t0": -EVER, "t1": -EVER, "sure": True}]
        pools = [
            {w["value"] for w in r.possible(first + [w for _, w in writes[m[end]]], m["created"] - 0.1, m["ended"])}
            for end in ("source", "destination")
        ]
        yield pools[0] & pools[1], f"{m['name']} went from pool {pools[0]} to {pools[1]}"


@rule(96)
def notice_and_windows_are_kept(r):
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


# Fencing


@rule(19, 84)
def only_a_run_that_was_off_is_fenced(r):
    for event in r.events["HOST_FENCED"] if r.clock_held else []:
        host, when, run = event["host"], r.at(event["at"]), int(event["detail"].split()[1].strip(","))
        started = min(r.at(e["at"]) for e in r.events["HOST_STARTED"] if e["detail"] == f"run {run}")
        off = [e for e in r.of["off"] if e["node"] == host and started - 15 < e["t1"] and e["t0"] < when]
        yield off, f"{event} at {when:.2f}, though that run had not lost its power"
        for copy in r.on[host]:
            alive = copy["runs"] and copy["runs"][0]["t1"] < when - 0.1 and when + 0.1 < copy["runs"][-1]["t0"]
            yield not alive, f"{event} at {when:.2f}, while {who(copy)} ran"


@rule(85, 86)
def power_is_cut_only_by_the_rules(r):
    policy = next((c["request"]["policy"] for c in r.changes["SetFencing"] if "wait_ms" in c["request"]["policy"]), {})
    for cut in r.of["power_cut"]:
        host, when = cut["host"], cut["t0"]
        kinds = {fault["kind"] for fault in r.faults(when - 15, when - 0.01, [host])}
        hidden = kinds & {"freeze", "freeze_vm"} or "storage" in kinds and len(r.faults(when - 15, when - 0.01)) > 1
        yield hidden or not cut["running"], f"{host} was cut at {when:.2f} while its guests ran; faults: {kinds}"
    for event in r.events["POWER_CUT"] if r.clock_held else []:
        host, when = event["host"], r.at(event["at"])
        recent = {(e["host"], e["detail"]) for e in r.events["POWER_CUT"] if 0 <= event["at"] - e["at"] < policy["period_ms"] - 2000}
        yield len({host for host, _ in recent}) <= policy["max_cuts"], f"{recent} were cut within one period"
        for name, t0, t1 in [each[1:] for each in r.cordons if each[0] == host and not each[1].startswith("d-")]:
            yield not t0 + 0.1 < when < t1, f"{host} was cut at {when:.2f}, under cordon {name}"
        heard = [v for v in r.views["hosts"][host] if v["state"] == "UP" and when - 1 < v["t0"] and v["t1"] < when]
        yield not heard, f"{host} was cut at {when:.2f}, just after it was up"


@rule("fencing.md Restarts")
def elsewhere_means_elsewhere(r):
    """Unless the room may have gone meanwhile: some other change, or a fault, came near it."""
    for change in [c for c in r.changes["RestartVm"] if c["sure"] and c["request"]["elsewhere"]]:
        for copy in [c for c in r.named[change["request"]["name"]] if c["t1"] > change["t0"] and c["runs"]][:1]:
            span = change["t0"] - 0.3, copy["t1"]
            others = [c for c in r.all_changes if c is not change and meets(c, *span) and c["status"] in ("OK", "UNKNOWN")]
            others = [c for c in others if c["method"] != "TakeRolloutHost"] + r.faults(span[0] - 5, span[1])
            others += [m for m in r.migrations if m["created"] < span[1] and span[0] < m["finished"]]
            if not others:
                yield copy["host"] != change["decided"]["host"], f"{said(change)} led to {who(copy)}"


def judge(events, names=RULES):
    record, verdict = Record(events), {}
    for name in names:
        cases = list(RULES[name][0](record))
        broken = list(dict.fromkeys(what for held, what in cases if not held))
        verdict[name] = {"promises": RULES[name][1], "cases": len(cases), "broken": broken}
    return verdict


def load(out):
    with open(f"{out}/record.jsonl") as file:
        events = [json.loads(line) for line in file]
    with open(f"{out}/history.jsonl") as file:
        events += [{**e, "ev": "history", "what": e["ev"], "t0": e["t"], "t1": e["t"]} for e in map(json.loads, file)]
    for log in Path(out).glob("*.log"):
        events.append({"ev": "log", "t0": 0, "t1": 0, "node": log.stem, "lines": log.read_text(errors="replace").splitlines()})
    return events


def report(out):
    verdict = judge(load(out))
    with open(f"{out}/verdict.json", "w") as file:
        json.dump(verdict, file, indent=1)
    for name, result in verdict.items():
        for what in result["broken"][:4]:
            print(f"BROKEN {name} {list(result['promises'])[:2]} ({len(result['broken'])}): {what[:600]}")
    idle = [name for name, result in verdict.items() if not result["cases"]]
    print(f"{sum(result['cases'] for result in verdict.values())} cases; with none: {', '.join(idle) or '-'}")
    return int(any(result["broken"] for result in verdict.values()))
