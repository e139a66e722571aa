"""Rules on legacy peers."""

from typing import Any

from .. import Item
from ..guests import kind_of
from ..record import OVER, Record
from .common import Cases, rule, told


def is_legacy(r: Record, host: str, t: float) -> Any:
    return [e["legacy"] for e in r.of["agent"] if e["node"] == host and e["t0"] < t][-1]


def hosts(m: Item) -> list[str]:
    return [h for h in [m["source"], m.get("destination"), *m.get("earlier_hosts", [])] if h]


@rule(9, 5)
def legacy_hosts_are_never_paired_for_regrowth(r: Record) -> Cases:
    regrows = {
        c["request"]["name"]
        for c in r.changes["CreateVm"]
        if any(d["can_regrow"] for d in c["request"]["spec"]["devices"])
    }
    for vm, events in told(r, "attempt").items():
        for e in [e for e in events if e["phase"] == "precopy" and is_legacy(r, e["host"], e["t"])]:
            yield vm not in regrows or not is_legacy(r, e["peer"], e["t"]), f"{e}"
    for m in [m for m in r.migrations if m.get("failure", {}).get("reason") == "REASON_LEGACY_REGROWTH"]:
        yield m["vm"] in regrows, f"{m['name']}: {m['failure']}"


@rule(9, 27)
def legacy_regrowth_is_true_and_not_early(r: Record) -> Cases:
    for m in r.migrations:
        if m["state"] == "FAILED" and m["failure"]["reason"] == "REASON_LEGACY_REGROWTH":
            yield any(is_legacy(r, h, t) for h in hosts(m) for t in (m["started"], m["ended"])), f"{m}"
            least = min(v["settings"]["deadline_ms"] for v in r.views["migrations"][m["name"]]) / 1000
            spent = "method" in m and m.get("tally", {}).get("pauses_undone")  # A last resort gets one pause.
            yield m["ended"] - m["created"] > least * 0.48 or spent or "all that it may" in m["failure"][
                "detail"
            ], f"{m}"


@rule(9)
def a_host_is_shown_with_its_agents_protocol(r: Record) -> Cases:
    for host, views in r.views["hosts"].items():
        for view in [v for v in views if v["state"] == "UP" and not r.faults(v["t0"] - 20, v["t1"], [host])]:
            legacy = view["protocol"] == "PROTOCOL_LEGACY"
            yield legacy == is_legacy(r, host, view["t0"]), f"{host} was {view['protocol']} at {view['t0']:.0f}"


@rule(9)
def legacy_peers_interoperate(r: Record) -> Cases:
    """A VM that cannot regrow moves to and from a legacy host, unless a fault or an operator is in the way."""
    for m in [m for m in r.migrations if m["state"] in OVER and m.get("attempts")]:
        legacy = any(is_legacy(r, host, m["started"]) for host in hosts(m))
        if legacy and kind_of(m["vm"]) in ("still", "slow", "many", "large"):
            reason = m["failure"]["reason"] if m["state"] == "FAILED" else None
            excused = r.faults(m["created"] - 6, m["ended"]) or m["settings"]["deadline_ms"] < 12000
            yield excused or reason in (None, "REASON_CANCELLED", "REASON_NO_CAPACITY"), f"{m}"
