"""The keys of a workload file (workloads/README.md), with their types, ranges and defaults."""

import dataclasses
import math
import re
import typing
from dataclasses import MISSING, dataclass

from . import CannotRun

NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,47}")
PHASES = ("setup", "precopy", "paused", "handover", "cleanup")
ROLES = ("source", "destination")
CRASHES = ("crash", "power_loss", "old_disk", "empty_disk", "destroy")
# After these a node's program is gone; after these or a pause, it does not run.
DEATHS = ("kill", *CRASHES)
STOPPAGES = ("pause", *DEATHS)
# Each kills one process of one real guest, and the rest of its host lives on.
GUEST_KILLS = ("kill_qemu", "kill_baton_qemu")
PROCESS_FAULTS = ("hang_device", *GUEST_KILLS)
PAIR_FAULTS = ("cut_peer", "cut_replies", "corrupt")
NETWORK_FAULTS = ("cut_off", "cut_peer", "cut_replies", "slow_link")
DISK_LOSSES = ("old_disk", "empty_disk", "destroy")
HOST_TARGETS = ("any", *ROLES)
CONTROLLER_TARGETS = ("controller", "planner", "controller_all")
STORE_TARGETS = ("store", "store_all")
CONTROL_TARGETS = (*CONTROLLER_TARGETS, *STORE_TARGETS)
# Tenants' goodput before a drain is measured over this long, after they have had a second to reach their rate.
TENANT_BASELINE_S = 2
TENANT_WARM_UP_S = TENANT_BASELINE_S + 1
# The floor gives them half of what they share with a drain, and one that beats it by taking more has gained nothing.
LEAST_TENANTS_KEPT = 0.45
FINAL_REASONS = ("stalled", "pause_budget", "legacy_regrowth", "incompatible", "vm_blocked")
REASONS = (*FINAL_REASONS, "deadline", "peer_lost", "checksum", "no_capacity", "start_failed", "device", "cancelled")
# About 30 years, which leaves the clock after 1970.
_LARGEST_CLOCK_STEP_S = 1e9


class Invalid(CannotRun):
    def __init__(self, path, problem):
        super().__init__(f"invalid workload: {path}: {problem}")


def key(default=MISSING, **limits):
    """Limits are `least` (0 unless given), `above`, `most`, `below`, `one_of` and `pattern`."""
    return dataclasses.field(default=default, metadata=limits)


table = dataclass(frozen=True, kw_only=True)


@table
class Network:
    queue_ms: float = key(20, above=0)
    rack_uplink_mbit: float = 0
    tenant_share: float = key(0.0, below=1)
    tenant_flows: int = 0
    tenant_cc: str = key("cubic", one_of=("cubic", "bbr"))
    rtt_ms: float = 0
    jitter_ms: float = 0
    loss: float = key(0.0, below=1)
    # Off by default, so that a run shows what Baton finds out by itself. Turn it on to play an operator who sets
    # capacities: 1.07 times the floor against 1.10, in the simulator (journal/drain-scheduling.md).
    declared: bool = False
    stock_kernel: bool = False


@table
class Storage:
    delay_ms: float = key(0, most=60_000)
    requests_s: int = key(0, most=1e9)

    @property
    def is_slow(self):
        return bool(self.delay_ms or self.requests_s)


@table
class HostGroup:
    group: str = key(pattern=NAME)
    count: int = key(1, least=1)
    racks: int = key(1, least=1)
    link_mbit: float = 0
    vm_slots: int = 64
    cores: int = 0
    migration_cores: int = 0
    memory_gib: float = 0
    device_slots: int = 0
    protocol: str = key("reusable", one_of=("reusable", "legacy"))
    device_models: tuple[str, ...] = key(("a1",), pattern=NAME)
    # Fits 40,000 hosts on one machine (journal/hollow-hosts.md). Off by default, since their VMs have no bytes to
    # check. Turn it on to load the controllers.
    hollow: bool = False


@table
class Regrow:
    mib: float = 1.0
    on: str = key("timer", one_of=("timer", "ack_in_flight", "pause"))
    chance: float = key(1.0, most=1)
    times: int = 0
    first_ms: float = 0
    every_ms: float = 1000
    stagger_ms: float = 0
    jitter_ms: float = 0
    driven_by: str = key("guest", one_of=("guest", "device"))


@table
class Shrink:
    mib: float = 1.0
    part: str = key("bulk", one_of=("bulk", "initial"))
    first_ms: float = 0
    every_ms: float = 1000
    times: int = 1


@table
class DeviceGroup:
    count: int = 1
    model: str = key("a1", pattern=NAME)
    initial_mib: float = 1.0
    load_ms: float = 0
    load_mib_s: float = 0
    state_mib: float = 0.0
    dirty_mib_s: float = 0.0
    final_kib: float = 4
    bulk_load_mib_s: float = 0
    stop_ms: float = 0
    resume_ms: float = 0
    regrow: tuple[Regrow, ...] = ()
    shrink: tuple[Shrink, ...] = ()


@table
class VmGroup:
    group: str = key(pattern=NAME)
    count: int = 1
    on: str = key()
    backend: str = key("simulated", one_of=("simulated", "qemu"))
    spread: bool = False
    host_skew: float = 0.0
    memory_mib: float = key(64, above=0)
    size_spread: float = key(1.0, least=1)
    zero_fraction: float = key(0.0, most=1)
    when_stuck: str = key("wait", one_of=("wait", "pause", "restart"))
    longest_pause_s: float = key(60.0, least=0.001, most=600)
    text_fraction: float = key(0.0, most=1)
    dirty_mib_s: float = 0.0
    hot_fraction: float = key(0.1, most=1)
    page_skew: float = 0.0
    period_s: float = key(0.0, most=1e6)
    busy_share: float = key(1.0, above=0, most=1)
    client_writes_s: float = 0.0
    # This and `needs_throttle` are off by default. `packed` in simulated.proto and `max_guest_loss_ms` in
    # progress.proto say why.
    packed: bool = False
    expect: str = key("complete", one_of=("complete", "abort", "either"))
    reasons: tuple[str, ...] = key((), one_of=REASONS)
    needs_throttle: bool = False
    abort_within_s: float = 0
    devices: tuple[DeviceGroup, ...] = ()


@table
class Action:
    at_s: float = 0


@table
class Drain(Action):
    drain: str = key()
    hosts: int = 0
    parallel: int = 0
    # Off by default, as `at_once` in api.proto is, which says why.
    at_once: bool = False
    each_host: bool = False


@table
class Undrain(Action):
    undrain: str = key()
    hosts: int = 0


@table
class Rollout(Action):
    rollout: str = key()
    max_out: int = key(1, least=1)
    maintain_s: float = 2
    fail_share: float = key(0.0, most=1)
    # Plays a script that drains `max_out` hosts at a time. It is slower and moves more VMs (journal/rollouts.md), and
    # so is off by default. Turn it on to compare.
    waves: bool = False


@table
class Migrate(Action):
    migrate: str = key()
    per_hour: float = 6000
    for_s: float = 60
    vm_skew: float = 0.0


@table
class Cancel(Action):
    cancel: float = key(most=1)


@table
class Retune(Action):
    retune: float = key(most=1)
    pause_budget_ms: float = key(100, least=1)


@table
class Restore(Action):
    restore: str = key()


VERBS = {
    "drain": Drain,
    "undrain": Undrain,
    "rollout": Rollout,
    "migrate": Migrate,
    "cancel": Cancel,
    "retune": Retune,
    "restore": Restore,
}


@table
class Fault:
    kind: str = key(one_of=("cut_off", "slow_link", "clock_step", *PROCESS_FAULTS, *PAIR_FAULTS, *STOPPAGES))
    target: str = "any"
    racks: int = 0
    phase: str = key("any", one_of=("any", *PHASES))
    at_s: float = 0
    every_s: float = 0
    times: int = 0
    for_s: float = 2
    mbit: float = key(10, above=0)
    age_s: float = 5
    step_s: float = key(3600, least=-_LARGEST_CLOCK_STEP_S, most=_LARGEST_CLOCK_STEP_S)


@table
class Workload:
    name: str = key()
    seed: int = key(1, least=-math.inf)
    pause_budget_ms: float = key(300, least=1)
    deadline_s: float = key(120, above=0)
    limit_s: float = key(600, above=0)
    controllers: int = key(1, least=1)
    store_members: int = key(1, least=1)
    cells: int = key(1, least=1, most=100)
    tls: bool = True
    fence_after_s: float = key(0, most=86400)
    fence_together: bool = False
    api_clients: int = 0
    api_hedge_ms: float = 25
    api_max_age_ms: int = key(0, most=3_600_000)
    controller_cores: int = 0
    network: Network = Network()
    storage: Storage = Storage()
    hosts: tuple[HostGroup, ...] = key()
    vms: tuple[VmGroup, ...] = ()
    actions: tuple[Action, ...] = ()
    faults: tuple[Fault, ...] = ()

    @property
    def steps_clocks(self):
        return any(fault.kind == "clock_step" for fault in self.faults)

    @property
    def restores(self):
        return any(isinstance(action, Restore) for action in self.actions)


def parse(kind, value, path="", limits=None):
    """Turns what the TOML parser gave into `kind`, or raises Invalid naming the key."""
    if dataclasses.is_dataclass(kind):
        return _parse_table(kind, value, path)
    if typing.get_origin(kind) is tuple:
        if not isinstance(value, list):
            raise Invalid(path, f"must be a list, not {value!r}")
        return tuple(parse(kind.__args__[0], item, f"{path}.{i}", limits) for i, item in enumerate(value))
    return _parse_scalar(kind, value, path, limits or {})


def _parse_table(kind, value, path):
    if not isinstance(value, dict):
        raise Invalid(path, f"must be a table, not {value!r}")
    prefix = f"{path}." if path else ""
    if kind is Action:
        verbs = [verb for verb in VERBS if verb in value]
        if len(verbs) != 1:
            raise Invalid(path, f"needs exactly one of {', '.join(VERBS)}, but its keys are: {', '.join(value)}")
        kind = VERBS[verbs[0]]
    fields = {field.name: field for field in dataclasses.fields(kind)}
    for name in value:
        if name not in fields:
            raise Invalid(prefix + name, f"unknown key; here there may be {', '.join(fields)}")
    for name, field in fields.items():
        if field.default is MISSING and name not in value:
            raise Invalid(prefix + name, "is required")
    return kind(**{name: parse(fields[name].type, value[name], prefix + name, fields[name].metadata) for name in value})


def _parse_scalar(kind, value, path, limits):
    wanted = {str: "a string", bool: "true or false", int: "a whole number", float: "a number"}[kind]
    if type(value) is not kind and (kind, type(value)) != (float, int):
        raise Invalid(path, f"must be {wanted}, not {value!r}")
    if "one_of" in limits and value not in limits["one_of"]:
        raise Invalid(path, f"must be one of {', '.join(limits['one_of'])}, not {value!r}")
    if "pattern" in limits and not limits["pattern"].fullmatch(value):
        raise Invalid(path, f"must be a short name of letters, digits, '-', '_' and '.', not {value!r}")
    if kind in (int, float):
        for holds, rule in (
            (math.isfinite(value), "finite"),
            (value > limits.get("above", -math.inf), f"above {limits.get('above')}"),
            (value >= limits.get("least", 0), f"at least {limits.get('least', 0)}"),
            (value <= limits.get("most", math.inf), f"at most {limits.get('most')}"),
            (value < limits.get("below", math.inf), f"below {limits.get('below')}"),
        ):
            if not holds:
                raise Invalid(path, f"must be {rule}, not {value}")
    return value
