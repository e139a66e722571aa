"""What is measured, and the targets."""

import fnmatch
import json
import re
import tomllib
from dataclasses import dataclass, field

from workload import REPOSITORY
from workload.load import apply_override, from_document
from workload.plan import Plan

from . import draws

QEMU_CHANNELS = (4, 8, 16)
DRAW_PREFIX = "random-"
DRAW_OVER_FLOOR = 2
_DEFAULT_PAUSE_BUDGET_MS = 300


@dataclass(frozen=True)
class Case:
    name: str
    workload: str
    # As for `scripts/workload --set`.
    settings: dict = field(default_factory=dict)
    # Ceilings for figures of summary.json, named by their dotted path. The worst run must meet them.
    at_most: dict = field(default_factory=dict)
    at_least: dict = field(default_factory=dict)
    # Only a random case has these. Its settings are a whole workload, and it is run once, with this seed.
    seed: int | None = None
    about: str = ""

    @property
    def description(self):
        return self.about or " ".join([f"{self.workload}.toml", *self._overrides()])[:100]

    def as_toml(self):
        """The workload file of this case, with its settings applied."""
        return "".join(f"{key} = {_to_toml(value)}\n" for key, value in self._document().items())

    def state_gib(self):
        return sum(vm.nonzero_bytes for vm in Plan(from_document(self._document())).real_vms) / (1 << 30)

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
    return Case("drain-2000-faults", "drain-2000", {"faults": faults}, at_most={"pause_without_fault_ms.max": 300})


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


def _on_network(name, over_floor, pause_p99_ms, workload="real-network", tenants_kept=None, **network):
    """Without a target for the p99, every pause must be within the budget."""
    pause = {"pause_ms.p99": pause_p99_ms} if pause_p99_ms else {"pause_ms.max": _DEFAULT_PAUSE_BUDGET_MS}
    settings = {f"network.{key}": value for key, value in network.items()}
    at_least = {"tenants_kept": tenants_kept} if tenants_kept else {}
    return Case(name, workload, settings, {"drain_over_floor": over_floor, **pause}, at_least)


def _beside_tenants(suffix, over_floor, **more):
    return [
        _on_network(f"{algorithm}-{flows}{suffix}", over_floor, 170, tenant_flows=flows, tenant_cc=algorithm, **more)
        for algorithm in ("cubic", "bbr")
        for flows in (1, 4)
    ]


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
_WITHOUT_DELAY = [
    DRAIN_2000,
    _target("drain", {"drain_over_floor": 1.13, "pause_ms.p99": 50}),
    _target("deep-queues", {"drain_over_floor": 1.13, "pause_ms.p99": 50, "pause_ms.max": 300}),
]
TARGETS = [
    *_WITHOUT_DELAY,
    _target("giant", {"drain_over_floor": 1.5, "pause_ms.max": 100, "peak_rss_mib.agent": 512}),
]

NETWORK = [
    _on_network("drain-2000-2ms", 1.15, 50, "drain-2000", rtt_ms=2, jitter_ms=0.5),
    _on_network("real-network", 1.15, 40),
    _on_network("rtt-5", 1.2, 50, rtt_ms=5, jitter_ms=1),
    _on_network("rtt-20", 1.25, 100, rtt_ms=20, jitter_ms=2),
    _on_network("loss", 1.25, 100, loss=0.001),
    *_beside_tenants("", 1.4, tenants_kept=0.25),
    *_beside_tenants("-declared", 1.25, tenants_kept=0.4, declared=True),
    *(
        _on_network(f"{shape}-2ms", 1.25, None, f"shapes/{shape}", rtt_ms=2)
        for shape in ("heavy-stops", "busy-guests", "mixed-destinations")
    ),
    *_WITHOUT_DELAY,
]

_FEWER_MIGRATIONS = {count: with_migrations(count) for count in (20, 200)}
BY_MIGRATIONS = _FEWER_MIGRATIONS | {2000: DRAIN_2000}
BY_DEVICES = {count: with_devices(count) for count in (1, 2, 4, 8, 16)}

PARTS = {case.name: [case] for case in TARGETS} | {
    "network": NETWORK,
    "one-vm": [ONE_VM],
    "faults": [WITH_FAULTS],
    "migrations": list(_FEWER_MIGRATIONS.values()),
    "devices": list(BY_DEVICES.values()),
}
