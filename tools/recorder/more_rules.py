"""Rules on legacy peers, resumed transfers, and the settings behind known bugs."""
from .data_rules import is_legacy, logged
from .guests import kind_of
from .record import EVER, OVER, grouped, meets
from .rules import rule, said


def hosts(m):
    return [h for h in [m["source"], m.get("destination"), *m.get("earlier_hosts", [])] if h]


def control_is_sound(r, t0, t1):
    return all(f["kind"] in ("break_link", "kill_vm") for f in r.faults(t0 - 6, t1))


@rule(9, 27)
def legacy_regrowth_is_true_and_not_early(r):
    for m in r.migrations:
        if m["state"] == "FAILED" and m["failure"]["reason"] == "REASON_LEGACY_REGROWTH":
            yield any(is_legacy(r, h, t) for h in hosts(m) for t in (m["started"], m["ended"])), f"{m}"
            least = min(v["settings"]["deadline_ms"] for v in r.views["migrations"][m["name"]]) / 1000
            yield m["ended"] - m["created"] > least * 0.48 or "all that it may" in m["failure"]["detail"], f"{m}"


@rule(35, 8)
def a_broken_link_fails_no_easy_migration(r):
    for m in [m for m in r.migrations if m["state"] in OVER and m.get("attempts")]:
        least = min(v["settings"]["deadline_ms"] for v in r.views["migrations"][m["name"]])
        easy = kind_of(m["vm"]) in ("still", "slow", "many", "large") or m["vm"] == "real-1"
        if easy and least >= 12000 and all(f["kind"] == "break_link" for f in r.faults(m["created"] - 6, m["ended"])):
            reason = m.get("failure", {}).get("reason")
            yield reason in (None, "REASON_CANCELLED", "REASON_NO_CAPACITY", "REASON_INCOMPATIBLE"), f"{m['name']} {m['vm']} {m['ended']:.1f} {m.get('failure')}"


@rule(136)
def a_drain_keeps_its_time_limit(r):
    for c in [c for c in r.changes["StartDrain"] if c["sure"] and c["request"].get("limits", {}).get("time_limit_ms")]:
        for v in r.views["drains"][c["reply"]["name"]]:
            if v["t0"] > c["t1"] + 6 and control_is_sound(r, c["t0"], v["t1"]):
                yield v["state"] in OVER, f"{v['name']} outlasted {said(c)}"


@rule(134, 157)
def a_cancelled_drain_begins_nothing(r):
    for name, views in r.views["drains"].items():
        over = min([v["t1"] for v in views if v["state"] in OVER], default=EVER)
        for m in [m for m in r.migrations if m.get("drain") == name and m.get("attempts")]:
            yield m["started"] < over + 0.05, f"{m['name']} began after {name} was over at {over:.2f}"


@rule(121, 125)
def a_deadline_is_the_operators(r):
    for c in [c for c in r.changes["StartMigration"] if c["sure"]]:
        name = c["reply"]["name"]
        writes = [c] + [u for u in r.changes["UpdateMigration"] if u["request"]["name"] == name and "deadline_ms" in u["request"]["settings"]]
        for v in r.views["migrations"][name]:
            allowed = [w["request"]["settings"]["deadline_ms"] for w in r.possible(writes, v["t0"], v["t1"])]
            yield v["settings"]["deadline_ms"] in allowed, f"{name} had {v['settings']['deadline_ms']}, after {allowed}"


@rule(32, 187)
def an_ending_never_changes(r):
    for name, views in r.views["migrations"].items():
        ended = {str([v.get(k) for k in ("state", "failure", "source", "destination", "attempts", "finished_at")]) for v in views if v["state"] in OVER}
        yield len(ended) <= 1, f"{name}: {ended}"
    for m in r.final["migrations"]:
        times = [m[k] for k in ("created_at", "started_at", "finished_at") if k in m]
        yield times == sorted(times), f"{m}"


@rule(27, 33)
def cancelled_means_that_somebody_asked(r):
    for m in r.migrations:
        if m["state"] == "FAILED" and m["failure"]["reason"] == "REASON_CANCELLED" and not m.get("drain") and not m.get("makes_room_for"):
            yield any(c["request"]["name"] == m["name"] for c in r.changes["CancelMigration"]), f"{m['name']} {m['vm']} {m['ended']:.1f} {m['failure']}"


@rule(124)
def an_unfinished_migration_says_why(r):
    for name, views in r.views["migrations"].items():
        mute = [v["t0"] for v in views if v["state"] not in OVER and not v.get("waiting_for")]
        yield len(mute) < 15, f"{name} said nothing from {mute[:1]}"


@rule(13, 17, 61, 63, 70)
def the_runbooks_step_was_due(r):
    """Only a handover that a restore cut short needs an operator, who ends a copy only once the VM runs elsewhere."""
    steps = [e for e in r.of["command"] if e["words"][0] == "vm"]
    for step in steps:
        _, verb, vm, _, host = step["words"][:5]
        what = f"{step['words'][:5]} at {step['t0']:.2f}"
        own = [e for e in r.of["history"] if (e.get("vm"), e.get("host")) == (vm, host) and e["t"] < step["t0"]]
        began = max([e["t"] for e in own if e["what"] == "attempt" and e["phase"] == "setup"], default=EVER)
        yield any(began < e["t0"] < step["t0"] for e in r.of["restored"]), f"{what}: its attempt met no restore"
        runs = [c for c in r.named[vm] if c["host"] != host and c["t1"] < step["t0"] and step["t1"] < c["end0"]]
        last = [e for e in r.of["history"] if e.get("vm") == vm and e["what"] in ("run", "stop") and e["t"] < step["t0"]][-1]
        elsewhere = last["what"] == "run" and any(c["host"] == last["host"] for c in runs)
        yield step["status"] != 0 or elsewhere == (verb == "end"), f"{what}: the last was {last}"
        yield any(o["status"] == 0 and o["words"][:5] == step["words"][:5] and abs(o["t0"] - step["t0"]) < 10 for o in steps), f"{what}: {step['said']}"
