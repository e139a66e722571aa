"""Rules on what a drain does with a VM that cannot move live. Other rules go by the migrations that these allow."""

from ..record import OVER, Record, grouped
from .common import Cases, rule


@rule(17, 94)
def a_last_resort_needs_its_owners_leave(r: Record) -> Cases:
    for m in [m for m in r.migrations if "method" in m]:
        policy = lambda field: r.policy(r.vm_of(m), field, m["created"] - 0.1, m["ended"])  # noqa: E731
        what = f"{m['name']} of {m['vm']} was {m['method']} at {m['created']:.2f}"
        yield m.get("drain"), f"{what}, with no drain"
        if r.vm_of(m):
            yield m["method"].rpartition("_")[2] in policy("when_stuck"), f"{what}, under {policy('when_stuck')}"


AFTER = {"METHOD_LONG_PAUSE": "STALLED PAUSE_BUDGET DEADLINE LEGACY_REGROWTH THROTTLE_WASTED".split()}
AFTER["METHOD_RESTART"] = (
    AFTER["METHOD_LONG_PAUSE"] + "INCOMPATIBLE VM_BLOCKED DEVICE REJECTED CHECKSUM PEER_LOST".split()
)


@rule()
def a_last_resort_follows_its_drains_failure(r: Record) -> Cases:
    events = grouped(r.events["VM_SHUTDOWN"] + r.events["VM_LONG_PAUSE"], "name")
    for m in [m for m in r.migrations if "method" in m]:
        earlier = [
            o for o in r.migrations if (o["vm"], o.get("drain")) == (m["vm"], m["drain"]) and o["name"] < m["name"]
        ]
        reasons = {
            o["failure"]["reason"].removeprefix("REASON_") for o in earlier if "failure" in o and "method" not in o
        }
        yield reasons & set(AFTER[m["method"]]), f"{m['name']} was {m['method']}, after {reasons}"
        began = m["state"] == "COMPLETED" or m.get("attempts")
        yield len(events[m["name"]]) == 1 if began else len(
            events[m["name"]]
        ) <= 1, f"{m['name']} has {events[m['name']]}"
        steered = {c["request"]["name"] for c in r.changes["UpdateMigration"] + r.changes["CancelMigration"]}
        spoiled = [
            o["name"]
            for o in earlier
            if o.get("method") == m["method"]
            and o["name"] not in steered
            and o.get("failure", {}).get("reason") != "REASON_CANCELLED"
            if o["settings"]["pause_budget_ms"] == m["settings"]["pause_budget_ms"]
            if o.get("tally", {}).get("pauses_undone") or o["method"] == "METHOD_RESTART" and events[o["name"]]
        ]
        yield len(spoiled) < 2, f"{m['name']} came after {spoiled}, which had each cost {m['vm']} a last resort"


@rule()
def a_restart_is_announced_for_its_notice(r: Record) -> Cases:
    migrations = {m["name"]: m for m in r.migrations}
    for event in [e for e in r.events["VM_SHUTDOWN"] if e["name"] in migrations]:
        m, pressed = migrations[event["name"]], r.at(event["at"])
        if (vm := r.vm_of(m)) and not m.get("overrides", {}).get("emergency"):
            notice = min(value or 0 for value in r.policy(vm, "restart_notice_ms", m["created"] - 0.1, pressed)) / 1000
            before = [v for v in r.views["vms"][vm] if pressed - notice < v["t0"] and v["t1"] < m["created"]]
            told = [v["t0"] for v in before if v.get("planned_move", {}).get("method") == "METHOD_RESTART"]
            others = {
                v.get("planned_move", {}).get("cause") or v.get("migration") for v in before if v["t0"] not in told
            }
            tried = any(
                o["vm"] == m["vm"] and "method" in o and o["name"] < m["name"]
                for o in r.migrations
                if o.get("drain") == m["drain"]
            )
            if notice and len(before) > 5 and not tried:
                first = min(told, default=pressed)
                untold = [v for v in before if v["t0"] < first - 0.7]
                yield not untold, f"{m['vm']} was shut down by {m['drain']} at {pressed:.2f}, {pressed - first:.1f} s after that was first shown; notice {notice} s; shown before: {others}"


@rule()
def a_drain_counts_its_last_resorts(r: Record) -> Cases:
    for drain in [d for d in r.final["drains"] if d["state"] in OVER and r.calm]:
        hosts = {host for host, name, _, _ in r.cordons if name == drain["name"]}
        for method, field in [("METHOD_RESTART", "vms_restarted"), ("METHOD_LONG_PAUSE", "vms_paused_long")]:
            its = [m for m in r.migrations if m.get("drain") == drain["name"] and m.get("method") == method]
            moved = {m["vm"] for m in its if m["state"] in ("COMPLETED", "RELOCATED") and m["destination"] not in hosts}
            what = f"{drain['name']} ({drain['state']}, {drain.get('hosts_undrained', 0)} undrained) has {field} {drain.get(field, 0)}, and so moved {moved}"
            yield drain.get(field, 0) >= len(moved), what


@rule()
def a_long_pause_keeps_to_its_limit_and_never_throttles(r: Record) -> Cases:
    for m in [m for m in r.migrations if m.get("method") == "METHOD_LONG_PAUSE" and r.vm_of(m)]:
        most = max(value or 0 for value in r.policy(r.vm_of(m), "longest_pause_ms", m["created"] - 0.1, m["ended"]))
        for view in r.views["migrations"][m["name"]]:
            yield view["settings"][
                "pause_budget_ms"
            ] <= most, f"{m['name']} had {view['settings']}, and its VM allows {most}"
            yield not view["settings"].get("max_throttle_percent"), f"{m['name']} may throttle: {view['settings']}"
