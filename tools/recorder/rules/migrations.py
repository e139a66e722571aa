"""Rules on migrations."""

from ..guests import kind_of
from ..record import EVER, OVER, Record, grouped, meets
from ..site import FLEET_LIMIT
from .common import Cases, rule, said, who


@rule(29, 26, 34)
def completed_means_moved_in_time(r: Record) -> Cases:
    asked = {c["reply"].get("name"): c["request"]["destination"] for c in r.changes["StartMigration"]}
    for m in r.migrations:
        if m["state"] == "COMPLETED":
            shown = min(view["t1"] for view in r.views["migrations"][m["name"]] if view["state"] in OVER)
            there = [c for c in r.named[m["vm"]] if c["host"] == m["destination"] and m["created"] - 0.2 < c["t1"]]
            waits = lambda copy: any(s["t0"] > shown and s["state"] == "incoming" for s in copy["stats"])  # noqa: E731
            yield any(
                copy["t0"] < shown and not waits(copy) for copy in there
            ), f"{m['name']} was complete at {shown:.2f}, and {m['vm']} did not run there"
            yield asked.get(m["name"]) in (None, "", m["destination"]), f"{m['name']} went to another host"
            limit = max(view["settings"].get("deadline_ms", EVER) for view in r.views["migrations"][m["name"]])
            retuned = any(c["request"]["name"] == m["name"] for c in r.changes["UpdateMigration"])
            left = [
                c for c in r.named[m["vm"]] if c["host"] == m["source"] and c["t1"] < m["finished"] - 0.5 and c["runs"]
            ]
            if left and not retuned:
                over = left[-1]["runs"][-1]["t0"] - m["started"] - limit / 1000
                yield over < 1, f"{m['name']} switched over {over:.2f} s after its deadline"


@rule(30, 27, 25)
def failed_means_clean(r: Record) -> Cases:
    for m in r.migrations:
        if m["state"] == "FAILED":
            shown = min(view["t1"] for view in r.views["migrations"][m["name"]] if view["state"] in OVER)
            for copy in r.named[m["vm"]]:
                arrived = any(stat["state"] == "incoming" for stat in copy["stats"])
                if arrived and m["started"] < copy["t0"] and copy["t1"] < m["finished"] - 0.2:
                    rivals = [
                        o for o in r.migrations if o["vm"] == m["vm"] and m["created"] < o["created"] < copy["t1"]
                    ]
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
def pauses_fit_the_budget(r: Record) -> Cases:
    for m in r.migrations:
        if m["state"] == "COMPLETED" and not r.faults(m["started"] - 3, m["finished"], [m["source"], m["destination"]]):
            if not any(
                c["request"]["name"] in (m["name"], m["vm"]) and meets(c, m["created"], m["finished"])
                for c in r.changes["UpdateMigration"] + r.changes["SetVmPolicy"]
            ):
                pause = m["tally"].get("pause_us", 0) / 1000
                yield pause <= m["settings"][
                    "pause_budget_ms"
                ], f"{m['name']} paused for {pause} ms at {m['finished']:.2f}"


@rule(31, 33)
def what_is_over_takes_no_settings(r: Record) -> Cases:
    for change in [c for c in r.changes["UpdateMigration"] if c["sure"]]:
        name = change["request"]["name"]
        over = [v for v in r.views["migrations"][name] if v["state"] in (*OVER, "CLEANING_UP")]
        over += [c for c in r.changes["CancelMigration"] if c["sure"] and c["request"]["name"] == name]
        yield all(each["t1"] > change["t0"] for each in over), f"{said(change)} was accepted"
    for change in [c for c in r.changes["CancelMigration"] if c["sure"]]:
        most = max(view.get("attempts", 0) for view in r.views["migrations"][change["request"]["name"]])
        yield most == change["reply"].get("attempts", 0), f"an attempt was opened after {said(change)}"


@rule(34, 42, 45)
def limits_hold(r: Record) -> Cases:
    """A drain's limit holds until somebody asks to change that one. From then on steering.py judges it."""
    updates = grouped(r.changes["UpdateDrain"], lambda c: c["request"]["name"])

    def limit(drain: str, field: str, until: float) -> float:
        changed = min([c["t0"] for c in updates[drain] if field in c["request"]], default=EVER)
        views = [v for v in r.views["drains"].get(drain, [])[:1] if max(v["t1"], until) < changed]
        return float(views[0].get("limits", {}).get(field, EVER)) if views else EVER

    for call in r.ok["ListMigrations"]:
        items = call["reply"].get("migrations", [])
        running, when = [m for m in items if m["state"] == "RUNNING"], f"at {call['t0']:.2f}"
        holding = [m["vm"] for m in items if m["state"] in ("RUNNING", "QUEUED")]
        yield len(holding) == len(set(holding)), f"a VM had two migrations {when}"
        yield len(running) <= FLEET_LIMIT, f"{len(running)} migrations ran {when}"
        for drain, its in grouped(running, "drain").items():
            yield len(its) <= limit(drain, "parallel", call["t1"]), f"drain {drain} had {len(its)} migrations {when}"
            most = max(map(len, grouped(its, "source").values()))
            yield most <= limit(drain, "per_host", call["t1"]), f"{drain} per host {when}"
    for views in r.views["hosts"].values():
        for host in views:
            yield host.get("vms", 0) + host.get("reserved_slots", 0) <= host["vm_slots"], f"overbooked: {host}"


@rule(25)
def a_guest_loses_only_its_allowance(r: Record) -> Cases:
    for m in r.migrations:
        settings, tally = [view["settings"] for view in r.views["migrations"][m["name"]]], m.get("tally", {})
        most = max(each.get("max_guest_loss_ms", max(1000, 3 * each["pause_budget_ms"])) for each in settings)
        lost = (
            tally.get("guest_lost_us", 0) + tally.get("pause_us", 0) * (not r.faults(m["created"], m["ended"]))
        ) / 1000
        yield lost <= most, f"{m['name']} cost {m['vm']} {lost} ms of {most}"
        yield tally.get("pauses_undone", 0) <= 8, f"{m['name']} undid {tally.get('pauses_undone')} pauses"
    for copy in r.copies if r.clock_held else []:
        for stat in [stat for stat in copy["stats"] if stat["throttle"] and stat["t1"] < r.last_look]:
            during = [
                m
                for m in r.migrations
                if m["vm"] == copy["vm"] and m["created"] < stat["t1"] and stat["t0"] < m["ended"]
            ]
            most = [
                v["settings"].get("max_throttle_percent", 99) for m in during for v in r.views["migrations"][m["name"]]
            ]
            yield stat["throttle"] <= max(most, default=0), f"{who(copy)} was throttled at {stat['t0']:.2f}"


@rule(28, 27, 24)
def stalls_and_hangs_are_true(r: Record) -> Cases:
    for m in r.migrations:
        failure = m.get("failure", {}) if m["state"] == "FAILED" else {}
        if failure.get("reason") == "REASON_STALLED":
            deadline = min(view["settings"]["deadline_ms"] for view in r.views["migrations"][m["name"]]) / 1000
            yield m["ended"] - m["created"] > 0.45 * deadline, f"{m['name']} was called stalled too soon"
            yield kind_of(m["vm"]) not in ("still", "slow", "many"), f"{m['name']} of {m['vm']}: {failure}"
        if failure.get("reason") == "REASON_DEVICE":
            yield r.faults(m["created"] - 2, m["ended"]), f"{m['name']}: {failure}"


@rule(35, 8)
def a_broken_link_fails_no_easy_migration(r: Record) -> Cases:
    for m in [m for m in r.migrations if m["state"] in OVER and m.get("attempts")]:
        least = min(v["settings"]["deadline_ms"] for v in r.views["migrations"][m["name"]])
        easy = kind_of(m["vm"]) in ("still", "slow", "many", "large") or m["vm"] == "real-1"
        if easy and least >= 12000 and all(f["kind"] == "break_link" for f in r.faults(m["created"] - 6, m["ended"])):
            reason = m.get("failure", {}).get("reason")
            yield reason in (
                None,
                "REASON_CANCELLED",
                "REASON_NO_CAPACITY",
                "REASON_INCOMPATIBLE",
            ), f"{m['name']} {m['vm']} {m['ended']:.1f} {m.get('failure')}"


@rule()
def a_deadline_is_the_operators(r: Record) -> Cases:
    for c in [c for c in r.changes["StartMigration"] if c["sure"]]:
        name = c["reply"]["name"]
        writes = [c] + [
            u
            for u in r.changes["UpdateMigration"]
            if u["request"]["name"] == name and "deadline_ms" in u["request"]["settings"]
        ]
        for v in r.views["migrations"][name]:
            allowed = [w["request"]["settings"]["deadline_ms"] for w in r.possible(writes, v["t0"], v["t1"])]
            yield v["settings"]["deadline_ms"] in allowed, f"{name} had {v['settings']['deadline_ms']}, after {allowed}"


@rule(32)
def an_ending_never_changes(r: Record) -> Cases:
    for name, views in r.views["migrations"].items():
        ended = {
            str([v.get(k) for k in ("state", "failure", "source", "destination", "attempts", "finished_at")])
            for v in views
            if v["state"] in OVER
        }
        yield len(ended) <= 1, f"{name}: {ended}"
    for m in r.final["migrations"]:
        times = [m[k] for k in ("created_at", "started_at", "finished_at") if k in m]
        yield times == sorted(times), f"{m}"


@rule(27, 33)
def cancelled_means_that_somebody_asked(r: Record) -> Cases:
    for m in r.migrations:
        if (
            m["state"] == "FAILED"
            and m["failure"]["reason"] == "REASON_CANCELLED"
            and not m.get("drain")
            and not m.get("makes_room_for")
        ):
            yield any(
                c["request"]["name"] == m["name"] for c in r.changes["CancelMigration"]
            ), f"{m['name']} {m['vm']} {m['ended']:.1f} {m['failure']}"


@rule()
def an_unfinished_migration_says_why(r: Record) -> Cases:
    for name, views in r.views["migrations"].items():
        mute = [v["t0"] for v in views if v["state"] not in OVER and not v.get("waiting_for")]
        yield len(mute) < 15, f"{name} said nothing from {mute[:1]}"
