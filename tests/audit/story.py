"""A short record in which every promise holds, for the tests to doctor.

A drain moves `vm` from host a to b. A second migration is retuned, cancelled, and fails. Host a is cordoned
for a while, and capped. Then b crashes, and `vm` recovers.
"""

import copy

SPEC = {"devices": [{"count": 1, "model": "a1", "can_regrow": True}]}


def host(name, **fields):
    spec = {"name": name, "rack": "r", "vm_slots": 1, "device_models": ["a1"], "protocol": "PROTOCOL_REUSABLE"}
    return {
        "spec": spec,
        "state": "UP",
        "run": "1",
        "cordoned": False,
        "cordons": [],
        "safe_to_reboot": False,
        "vms": 0,
        "reserved_slots": 0,
        **fields,
    }


def vm(on, epoch):
    return {"name": "vm", "host": on, "epoch": str(epoch), "state": "RUNNING", "waiting_for": ""}


def drain(state, percent_done):
    counts = {"vms_total": 1, "vms_moved": int(state == "FINISHED")}
    return {"name": "d", "state": state, "percent_done": percent_done, "blockers": [], **counts}


def migration(name, state, budget_ms=300, **fields):
    source, destination, drain, deadline_ms = {"m1": ("a", "b", "d", "10000"), "m2": ("b", "a", "", "2000")}[name]
    return {
        "name": name,
        "vm": "vm",
        "source": source,
        "destination": destination,
        "drain": drain,
        "state": state,
        "attempts": 1,
        "created_at": "1",
        "percent_done": 100 if state == "COMPLETED" else 50,
        "settings": {"pause_budget_ms": budget_ms, "deadline_ms": deadline_ms, "max_throttle_percent": 0},
        "waiting_for": "",
        **fields,
    }


def cancelled():
    return migration("m2", "FAILED", 200, failure={"reason": "REASON_CANCELLED", "detail": "an operator asked"})


def at_ease():
    return {"state": "running", "tracking": False, "throttle_percent": 0}


def event(t, ev, **fields):
    return {"t": t, "ev": ev, "vm": "vm", **fields}


def call(t, method, answer, status="OK", **request):
    sent = {"t": t, "t_call": t - 0.01, "ev": "call", "method": method, "controller": 0, "request": request}
    return {**sent, "caller": "alice", "status": status, "answer": answer}


def run(t, on, source, step, sequence):
    state = {"step": step, "sequence": sequence, "digest": f"d{step}", "expected": f"d{step}"}
    return event(t, "run", host=on, t_all=t, **state, **{"from": source})


def attempt(t, ev, number, on, role):
    peer = {"a": "b", "b": "a"}[on]
    return event(t, ev, attempt=f"vm#{number}", migration=f"m{number}", host=on, peer=peer, role=role)


def guest(t, ev, on, value):
    return event(t, ev, host=on, slot=0, value=value, confirmed=True, t_call=t - 0.1)


def haste(t, *hurried):
    return {"t": t, "ev": "haste", "found": [{"host": on, "pid": 1, "of": of} for on, of in hurried]}


def _boot():
    return {
        "hosts": call(0.5, "ListHosts", {"hosts": [host("a"), host("b")]}),
        "create": call(1, "CreateVm", vm("a", 1), name="vm", spec=SPEC, idempotency_key="k1"),
        "freed": {**event(1.05, "freed", found={}), "vm": "namesake-0"},
        "boot": run(1.1, "a", "boot", 0, 0),
        "input": event(2, "input", host="a", sequence=1, step=900),
        "write": guest(2.05, "write", "a", 7),
    }


def _drain():
    selector, about = {"hosts": ["a"]}, {"attempt": "vm#1", "device": 0}
    limits = {"parallel": 1}
    return {
        "drain": call(3, "StartDrain", drain("RUNNING", 0), selector=selector, limits=limits, idempotency_key="k2"),
        "source": attempt(3.1, "attempt", 1, "a", "source"),
        "destination": attempt(3.1, "attempt", 1, "b", "destination"),
        "cordoned": call(3.15, "ListHosts", {"hosts": [host("a", cordoned=True)]}),
        "declare": event(3.2, "declare", host="a", device=0, generation=1),
        "request": event(3.3, "request", request=1, **about),
        "pause drain": call(3.32, "PauseDrain", drain("PAUSED", 10), name="d", idempotency_key="k3"),
        "running": call(3.35, "ListMigrations", {"migrations": [migration("m1", "RUNNING")]}, filter={"drain": "d"}),
        "still": call(3.37, "ListMigrations", {"migrations": [migration("m1", "RUNNING")]}, filter={"drain": "d"}),
        "resume drain": call(3.39, "ResumeDrain", drain("RUNNING", 20), name="d", idempotency_key="k4"),
        "loaded": event(3.4, "loaded", host="b", generation=1, **about),
        "ack": event(3.5, "ack", request=1, accepted=True, **about),
        "stop": event(4, "stop", host="a", step=2900, digest="d2900", t_all=4),
        "haste": haste(4.005, ("a", None), ("b", "vm")),
        "haste again": haste(4.09, ("a", None), ("b", "vm")),
        "switchover": event(4.01, "switchover", host="a", attempt="vm#1", protocol="reusable"),
        "arrival": run(4.1, "b", "migration", 2900, 1),
        "grant": {**attempt(4.05, "attempt", 1, "a", "source"), "phase": "handover"},
        "completed": call(4.3, "GetMigration", migration("m1", "COMPLETED"), name="m1"),
        "finished": call(4.5, "GetDrain", drain("FINISHED", 100), name="d"),
        "safe": call(4.55, "ListHosts", {"hosts": [host("a", cordoned=True, safe_to_reboot=True)]}),
        "emptied": call(4.6, "ListVms", {"vms": [vm("b", 2)]}),
        "undrain": call(5, "UndrainHosts", {}, selector=selector, idempotency_key="k5"),
    }


def _cancel():
    def retune(t, key, status):
        answer, settings = migration("m2", "RUNNING", 200), {"pause_budget_ms": 200}
        return call(t, "UpdateMigration", answer, status, name="m2", settings=settings, idempotency_key=key)

    return {
        "start": call(6, "StartMigration", migration("m2", "RUNNING"), vm="vm", idempotency_key="k6"),
        "repeat": call(6.1, "StartMigration", migration("m2", "RUNNING"), vm="vm", idempotency_key="k6"),
        "second source": attempt(6.2, "attempt", 2, "b", "source"),
        "second stop": event(6.21, "stop", host="b", step=5000, digest="d5000", t_all=6.21),
        "undone": run(6.25, "b", "resume", 5000, 1),
        "retune": retune(6.3, "k7", "OK"),
        "cancel": call(6.4, "CancelMigration", migration("m2", "RUNNING", 200), name="m2", idempotency_key="k8"),
        "listed": {"t": 5.5, "ev": "watched", "stream": 1, "migration": migration("m1", "COMPLETED")},
        "watched": {"t": 6.45, "ev": "watched", "stream": 1, "migration": migration("m2", "CLEANING_UP", 200)},
        "clean": attempt(6.5, "attempt_over", 2, "b", "source"),
        "failed": call(6.6, "GetMigration", cancelled(), name="m2"),
        "watched again": {"t": 6.65, "ev": "watched", "stream": 1, "migration": cancelled()},
        "probe": event(6.7, "probe", migration="m2", found={"b": at_ease()}),
        "late retune": retune(6.8, "k9", "FAILED_PRECONDITION"),
    }


def _cordon_and_cap():
    cordon, selector = {"name": "c", "owner": "operator:alice"}, {"hosts": ["a"]}
    cordoned = host("a", cordoned=True, cordons=[cordon], safe_to_reboot=True)
    lift = {"method": "UncordonHosts", "answer": {}, "cordon": "c"}
    cap = {"selector": selector, "bandwidth": {"cap_bytes_per_s": 1e6}}
    return {
        "cordon": call(7, "CordonHosts", cordon, selector=selector, idempotency_key="k10"),
        "stranger": {**call(7.1, **lift, status="FAILED_PRECONDITION", idempotency_key="k11"), "caller": "bob"},
        "held": call(7.2, "GetHost", cordoned, name="a"),
        "empty": {"t": 7.3, "ev": "safe", "host": "a", "found": []},
        "lift": call(7.4, **lift, idempotency_key="k12"),
        "lifted": call(7.5, "GetHost", host("a"), name="a"),
        "cap": call(8, "SetHostBandwidth", {}, **cap, idempotency_key="k13"),
        "wire": {"t": 9, "ev": "wire", "sent_bytes": {"a": 0}},
        "wire again": {"t": 13, "ev": "wire", "sent_bytes": {"a": 4e6}},
    }


def _crash_and_last_look():
    changes = "CreateVm StartDrain PauseDrain ResumeDrain UndrainHosts StartMigration UpdateMigration CancelMigration"
    changes += " CordonHosts UncordonHosts SetHostBandwidth"
    return {
        "crash": {"t": 20, "ev": "fault", "kind": "crash", "hosts": ["b"], "id": 1},
        "heal": {"t": 21, "ev": "heal", "id": 1},
        "recovery": run(22, "b", "replay", 2900, 1),
        "last look": {"t": 40, "ev": "last_look"},
        "last hosts": call(41, "ListHosts", {"hosts": [host("a"), host("b", vms=1)]}),
        "last vms": call(42, "ListVms", {"vms": [vm("b", 3)]}),
        "last migrations": call(43, "ListMigrations", {"migrations": [migration("m1", "COMPLETED"), cancelled()]}),
        "last drains": call(44, "ListDrains", {"drains": [drain("FINISHED", 100)]}),
        "trail": call(45, "ListAudit", {"entries": [{"call": name} for name in changes.split()]}),
        "remains": event(45.5, "remains", found={"b": at_ease()}),
        "read": guest(46, "read", "b", 7),
        "hash": event(47, "hash", host="b", step=9000, digest="d9000", expected="d9000"),
    }


def told(changes):
    """The events, with each `label.key.key` set to its value. A bare label is replaced, or dropped by None."""
    events = copy.deepcopy({**_boot(), **_drain(), **_cancel(), **_cordon_and_cap(), **_crash_and_last_look()})
    for path, value in changes.items():
        *parents, last = (int(step) if step.isdigit() else step for step in path.split("."))
        place = events
        for step in parents:
            place = place[step]
        place[last] = value
    return [each for each in events.values() if each]
