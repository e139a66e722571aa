"""What is measured, and the targets."""

import json
import tomllib
from dataclasses import dataclass, field

from workload import REPOSITORY

QEMU_CHANNELS = (4, 8, 16)


@dataclass(frozen=True)
class Case:
    name: str
    workload: str
    # As for `scripts/workload --set`.
    settings: dict = field(default_factory=dict)
    # Ceilings for figures of summary.json, named by their dotted path. The worst run must meet them.
    at_most: dict = field(default_factory=dict)
    at_least: dict = field(default_factory=dict)

    def arguments(self):
        arguments = [str(REPOSITORY / "workloads" / f"{self.workload}.toml")]
        for key, value in self.settings.items():
            arguments += ["--set", f"{key}={_to_toml(value)}"]
        return arguments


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


ONE_VM = Case("one-vm", "one-vm")
WITH_FAULTS = _with_faults()
DRAIN_2000 = _target(
    "drain-2000",
    {"drain_over_floor": 1.3, "pause_ms.p99": 100, "sent_over_state": 1.25, "peak_rss_mib.agent": 128},
    at_least={"peak_at_once": 2000},
)
TARGETS = [
    DRAIN_2000,
    _target("drain", {"drain_over_floor": 1.2, "pause_ms.p99": 50}),
    _target("deep-queues", {"drain_over_floor": 1.5, "pause_ms.max": 300}),
    _target("giant", {"drain_over_floor": 1.5, "pause_ms.max": 100, "peak_rss_mib.agent": 512}),
]

_FEWER_MIGRATIONS = {count: with_migrations(count) for count in (20, 200)}
BY_MIGRATIONS = _FEWER_MIGRATIONS | {2000: DRAIN_2000}
BY_DEVICES = {count: with_devices(count) for count in (1, 2, 4, 8, 16)}

PARTS = {case.name: [case] for case in TARGETS} | {
    "one-vm": [ONE_VM],
    "faults": [WITH_FAULTS],
    "migrations": list(_FEWER_MIGRATIONS.values()),
    "devices": list(BY_DEVICES.values()),
}
