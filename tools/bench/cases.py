"""What is measured, and the targets."""

import dataclasses
import fnmatch
import json
import re
import tomllib
from dataclasses import dataclass, field

from workload import REPOSITORY
from workload.load import apply_override, from_document
from workload.plan import Plan
from workload.schema import LEAST_TENANTS_KEPT

from . import draws

QEMU_CHANNELS = (4, 8, 16)
DRAW_PREFIX = "random-"
DRAW_OVER_FLOOR = 2
_KILLED_AT_S = {"source": 5, "destination": 6, "planner": 7}


@dataclass(frozen=True)
class Case:
    name: str
    workload: str
    # As for `scripts/workload --set`.
    settings: dict = field(default_factory=dict)
    # Ceilings for figures of summary.json, named by their dotted path. The worst run must meet them.
    at_most: dict = field(default_factory=dict)
    at_least: dict = field(default_factory=dict)
    # It is confined to this many, if not 0.
    cores: int = 0
    # Only a random case has these. Its settings are a whole workload, and it is run once, with this seed.
    seed: int | None = None
    about: str = ""

    @property
    def description(self):
        cores = f" on {self.cores} cores" if self.cores else ""
        return self.about or " ".join([f"{self.workload}.toml", *self._overrides()])[:100] + cores

    def as_toml(self):
        """The workload file of this case, with its settings applied."""
        return "".join(f"{key} = {_to_toml(value)}\n" for key, value in self._document().items())

    def plan(self):
        return Plan(from_document(self._document()))

    def state_gib(self):
        return sum(vm.nonzero_bytes for vm in self.plan().real_vms) / (1 << 30)

    def varied(self, name, settings, **changes):
        return dataclasses.replace(self, name=name, settings=self.settings | settings, **changes)

    def _overrides(self):
        return [f"{key}={_to_toml(value)}" for key, value in self.settings.items()]

    def _document(self):
        document = _read(self.workload) if self.workload else {}
        for override in self._overrides():
            apply_override(document, override)
        return document


def _to_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_to_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_to_toml, value)) + "]"
    return json.dumps(value)


def _read(workload):
    return tomllib.loads((REPOSITORY / "workloads" / f"{workload}.toml").read_text())


def _target(workload, at_most, **more):
    return Case(workload, workload, at_most=at_most, **more)


def _with_faults():
    """drain-2000 under the faults of faults.toml, whose hosts `b` are called `new` here."""
    faults = [fault | {"target": "new"} if fault["target"] == "b" else fault for fault in _read("faults")["faults"]]
    at_most = {"drain_over_floor": 1.35, "pause_without_fault_ms.max": 300}
    return Case("drain-2000-faults", "drain-2000", {"faults": faults}, at_most)


def _with_kills(case):
    """A source, a destination and the planner are each killed while every migration is still under way."""
    faults = [{"kind": "kill", "target": target, "at_s": at_s} for target, at_s in _KILLED_AT_S.items()]
    at_most = {"drain_over_floor": 1.15, "pause_without_fault_ms.p99": 30}
    return case.varied("drain-2000-kills", {"faults": faults}, at_most=at_most, at_least={"faults": len(faults)})


def with_migrations(count):
    """drain-2000's fleet and mix of VMs, with only so many."""
    heavy = count // 20
    settings = {
        "vms.dense.count": count - heavy,
        "vms.heavy.count": heavy,
        "actions.0.parallel": count,
    }
    return Case(f"migrations-{count}", "drain-2000", settings)


def with_devices(count):
    """drain.toml, with each VM's device state divided among so many devices."""
    devices = _read("drain")["vms"][0]["devices"][0]
    scale = devices["count"] / count
    scaled = {key: devices[key] * scale for key in ("initial_mib", "state_mib", "dirty_mib_s", "final_kib")}
    regrow = [rule | {"mib": rule["mib"] * scale} for rule in devices["regrow"]]
    return Case(f"devices-{count}", "drain", {"vms.0.devices.0": devices | scaled | {"count": count, "regrow": regrow}})


def _at_most(over_floor, pause_p99_ms=None, **more):
    """Without a target for the p99, pauses need only fit their budget, as in any run that counts."""
    return {"drain_over_floor": over_floor, **({"pause_ms.p99": pause_p99_ms} if pause_p99_ms else {}), **more}


def _network(**keys):
    return {f"network.{key}": value for key, value in keys.items()}


def _on_stock_kernel(case, **changes):
    return case.varied(f"{case.name}-stock", _network(stock_kernel=True), **changes)


def _public_drains():
    """Every file of workloads/ that has a drain."""
    names = sorted(path.stem for path in (REPOSITORY / "workloads").glob("*.toml"))
    return [name for name in names if any("drain" in action for action in _read(name)["actions"])]


def drawn(seed):
    document, about = draws.draw(seed)
    return Case(f"{DRAW_PREFIX}{seed}", "", document, {"drain_over_floor": DRAW_OVER_FLOOR}, seed=seed, about=about)


def named(name):
    """The cases of a part, or those whose names match a pattern such as cubic-*."""
    if seed := re.fullmatch(rf"{DRAW_PREFIX}(\d+)", name):
        return [drawn(int(seed[1]))]
    every_case = {case.name: case for part in PARTS.values() for case in part}
    return PARTS.get(name) or [every_case[each] for each in fnmatch.filter(every_case, name)]


ONE_VM = Case("one-vm", "one-vm")
WITH_FAULTS = _with_faults()
DRAIN_2000 = _target(
    "drain-2000",
    {"drain_over_floor": 1.13, "pause_ms.p99": 50, "sent_over_state": 1.25, "peak_rss_mib.agent": 128},
    at_least={"peak_at_once": 2000},
)
_DEEP_QUEUES = _target("deep-queues", _at_most(1.12, 60))
TARGETS = [
    DRAIN_2000,
    _target("drain", _at_most(1.13, 50)),
    _DEEP_QUEUES,
    _target("giant", {"drain_over_floor": 1.5, "pause_ms.max": 100, "peak_rss_mib.agent": 512}),
]

_MAIN_NUMBER = Case(
    "drain-2000-2ms",
    "drain-2000",
    _network(rtt_ms=2, jitter_ms=0.5),
    _at_most(1.1, 25, attempts_lost=0, cpu_s_per_gib=20) | {"api_ms.p99": 200},
)
_SHORT_QUEUES = _target("short-queues", _at_most(1.08, 100, attempts_lost=0))
_FEW_SPARES = _target("few-spares", _at_most(1.1, 100, attempts_lost=0))
_BESIDE_TENANTS = [
    Case(name, workload, settings, _at_most(over_floor, 130), {"tenants_kept": LEAST_TENANTS_KEPT})
    for name, workload, settings, over_floor in (
        ("busy-links", "busy-links", {}, 1.2),
        ("cubic-4", "real-network", _network(tenant_flows=4, tenant_cc="cubic"), 1.15),
        ("bbr-4", "real-network", _network(tenant_flows=4, tenant_cc="bbr"), 1.3),
    )
]
_ALL_AT_ONCE = {"actions.0.parallel": _read("few-spares")["vms"][0]["count"], "actions.0.at_once": True}
# In order of importance.
NETWORK = [
    _MAIN_NUMBER,
    Case("drain-500-5-cores", "drain-500", at_most=_at_most(1.25, 50), cores=5),
    _SHORT_QUEUES,
    _FEW_SPARES,
    *(_on_stock_kernel(case, at_most={"attempts_lost": 0}) for case in (_SHORT_QUEUES, _FEW_SPARES)),
    *_BESIDE_TENANTS,
    _target("real-network", _at_most(1.08, 30)),
    Case("rtt-20", "real-network", _network(rtt_ms=20, jitter_ms=2), _at_most(1.15, 100)),
    _with_kills(_MAIN_NUMBER),
    _DEEP_QUEUES,
    WITH_FAULTS,
    _target("stuck-vms", {"long_pause_ms.max": 10_000}, at_least={"hosts_emptied": 1}),
    _target("slow-destination", _at_most(1.9)),
    _target("slow-devices", _at_most(1.3)),
    _target("flaky-links", _at_most(1.4)),
    _FEW_SPARES.varied("few-spares-at-once", _ALL_AT_ONCE, at_most=_at_most(1.3)),
    *(
        Case(f"{shape}-2ms", f"shapes/{shape}", _network(rtt_ms=2), _at_most(1.3))
        for shape in ("mixed-destinations", "busy-guests", "heavy-stops")
    ),
    _target("fast-rack", _at_most(1.25, cpu_s_per_gib=1.8)),
    Case("giant-100g", "giant", {"hosts.old.link_mbit": 100_000, "hosts.new.link_mbit": 100_000}, _at_most(1.35)),
]
STOCK = [_on_stock_kernel(case, at_most={}) for case in (_MAIN_NUMBER, *_BESIDE_TENANTS)]
DECLARED = [case.varied(f"{case.name}-declared", _network(declared=True)) for case in _BESIDE_TENANTS]
# The targets are for a current OpenSSL and warm memory. Where they are rates, these are the times that they come to.
FAST_HOSTS = [
    _target("fast-host", _at_most(1.35, cpu_s_per_gib=2.2) | {"pause_ms.max": 15}),
    _target("big-devices", _at_most(100 / 70)),
    _target("big-memory", {"drain_s": 0.5, "cpu_s_per_gib": 1.2}),
    _target("idle-pause", {"pause_ms.p50": 3.5}),
    _target("phases", {"guest_lost_ms.max": 300}),
]
_REAL_GUESTS = _target("real-guests", _at_most(1.2, 40) | {"blackout_ms.p99": 100})
_TYPICAL_GUESTS = _target("typical-guests", _at_most(0.62))
_DEAD_HOSTS = _target("dead-hosts", {"restart_s.max": 20, "powered_off": 1}, at_least={"powered_off": 1})
_CELL = _target("cell", {"recent_api_ms.p99": 20, "api_ms.p99": 50})
_CELL_LOSES_1000 = _CELL.varied(
    "cell-loses-1000", {"faults.0.racks": 25}, at_most={"drain_over_floor": 1.03, "restart_after_fence_s.max": 6}
)
CELL = [
    _CELL,
    _CELL_LOSES_1000,
    _CELL_LOSES_1000.varied("cell-loses-1000-at-once", {"fence_together": True}),
    _CELL_LOSES_1000.varied(
        "cell-on-one-core",
        {"controller_cores": 1},
        at_most={"api_ms.max": 2000, "recent_api_ms.max": 2000, "sound_hosts_called_unreachable": 0},
    ),
]
# fleet.toml with its faults closer together, a restart of all controllers, and recent reads.
_ONE_PLANE = Case(
    "fleet-as-one",
    "fleet",
    {
        "api_max_age_ms": 3000,
        "actions.0.for_s": 120,
        "actions.1.at_s": 5,
        "faults": [
            {"kind": "pause", "target": "controller", "at_s": 10, "for_s": 20},
            {"kind": "kill", "target": "store", "at_s": 40, "for_s": 15},
            {"kind": "crash", "target": "controller", "at_s": 70, "for_s": 15},
            {"kind": "crash", "target": "controller_all", "at_s": 100, "for_s": 0},
        ],
    },
)
_FOUR_CELLS = _ONE_PLANE.varied("fleet-as-four", {"cells": 4, "controllers": 3})
_FIRST_CELL_DEAD = [
    {"kind": "crash", "target": each, "at_s": 10, "for_s": 60} for each in ("controller_all", "store_all")
]
ZONES = [_ONE_PLANE, _FOUR_CELLS, _FOUR_CELLS.varied("fleet-with-a-dead-cell", {"faults": _FIRST_CELL_DEAD})]
_NAMED = {
    case.name: case
    for case in (*TARGETS, *NETWORK, *FAST_HOSTS, ONE_VM, _REAL_GUESTS, _TYPICAL_GUESTS, _DEAD_HOSTS, _CELL)
}
WITHOUT_DEVICES = _REAL_GUESTS.varied("real-guests-no-devices", {"vms.0.devices": []})
_ONE_CORE = _TYPICAL_GUESTS.varied("typical-guests-1-core", {"hosts.old.cores": 1, "hosts.new.cores": 1}, at_most={})
# It should also take half of virsh's time, for half its CPU.
_ONE_REAL_GUEST = _target("one-real-guest", {"pause_ms.max": 30})
_ONE_REAL_GUEST_AFAR = _ONE_REAL_GUEST.varied(
    "one-real-guest-2ms",
    _network(rtt_ms=2) | {"hosts.old.link_mbit": 25_000, "hosts.new.link_mbit": 25_000},
    at_most=_at_most(1.2),
)
REAL_GUESTS = [_REAL_GUESTS, WITHOUT_DEVICES, _TYPICAL_GUESTS, _ONE_CORE, _ONE_REAL_GUEST, _ONE_REAL_GUEST_AFAR]
# For `scripts/workload --virsh`, by case (journal/against-virsh.md, journal/compression.md).
VIRSH_TUNINGS = {
    # Its shortest drain, and its shortest blackout.
    WITHOUT_DEVICES.name: ("6,1,30", "1,1,30"),
    _ONE_REAL_GUEST.name: ("1,16,300",),
    _TYPICAL_GUESTS.name: ("3,4,300,1",),
    _ONE_CORE.name: ("3,2,300,1",),
}
PUBLIC = [_NAMED.get(name) or Case(name, name) for name in _public_drains()]

_FEWER_MIGRATIONS = {count: with_migrations(count) for count in (20, 200)}
BY_MIGRATIONS = _FEWER_MIGRATIONS | {2000: DRAIN_2000}
BY_DEVICES = {count: with_devices(count) for count in (1, 2, 4, 8, 16)}

FENCING = [
    _DEAD_HOSTS,
    Case("power-lost", "storms/power-lost", at_most={"restart_s.max": 45, "powered_off": 0}),
    Case("half-cut-off", "storms/half-cut-off", at_most={"powered_off": 0}),
]

ROLLOUTS = [
    _target("rollout", {"rollout_over_floor": 1.3, "moves_per_vm": 1.15}),
    _target(
        "rollout-fleet",
        {"rollout_over_floor": 1.3, "moves_per_vm": 1.1, "api_ms.p99": 100, "peak_rss_mib.controller": 4096},
    ),
]

PARTS = {
    "network": NETWORK,
    "stock": STOCK,
    "declared": DECLARED,
    "fast-hosts": [*FAST_HOSTS, ONE_VM],
    "public": PUBLIC,
    "migrations": list(_FEWER_MIGRATIONS.values()),
    "devices": list(BY_DEVICES.values()),
    "rollouts": ROLLOUTS,
    "fencing": FENCING,
    "cells": CELL,
    "zones": ZONES,
    "linux": REAL_GUESTS,
}
