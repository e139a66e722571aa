"""Draws a workload from a seed: a fleet, and faults that overlap. The clients do the acting."""

import math
import random

from .record import CRASHES

_HOST_FAULTS = ("kill", "crash", "pause", "old_disk", "empty_disk", "corrupt", "hang_device", "clock_step")
_PRIVILEGED_FAULTS = ("power_loss", "cut_off", "cut_peer", "cut_replies", "slow_link")
# The short phases are where the rules are subtle.
_PHASES = ("setup", "precopy", "paused", "paused", "handover", "handover", "handover", "cleanup", "cleanup")
_RACING = [
    {"mib": 0.05, "on": "ack_in_flight", "chance": 0.5, "times": 2},
    {"mib": 0.05, "on": "pause", "chance": 0.4, "times": 1},
]
_PEAK_VMS_PER_HOST = 20
# Longer than a heartbeat's timeout, than a migration's deadline, and than an idempotency key is kept.
_CLOCK_STEPS_S = (-7, 7, -3600, 3600, 2 * 86400)
# The VMs of this group are created one by one while the faults strike, and so are missing from earlier backups.
LATE_GROUP = "late"


def draw(seed, privileged):
    """A small, crowded, mixed fleet."""
    draws = random.Random(seed)
    link = {"link_mbit": draws.choice([200, 400, 1000]) if privileged else 0}
    return {
        "name": "audit",
        "seed": seed,
        "controllers": 3,
        "store_members": 3,
        "hosts": [
            {"group": "a", "count": 5, "racks": 2, "vm_slots": 7, **link},
            {"group": "b", "count": 4, "racks": 2, "vm_slots": 6, **link, "device_models": ["a1", "b2"]},
            {"group": "old", "count": 3, "vm_slots": 5, **link, "protocol": "legacy"},
        ],
        "vms": _vms(),
        "faults": _host_faults(draws, privileged) + _control_faults(draws, privileged),
    }


def contested(seed, privileged):
    """The same, and a few hosts whose only slots are fought over, by VMs whose names are too."""
    document = draw(seed, privileged)
    tight = {**document["hosts"][0], "group": "tight", "count": 4, "vm_slots": 1}
    # A source whose agent dies just then keeps an old copy, while the VM runs elsewhere and can be deleted.
    lingering = {"kind": "kill", "target": "tight", "phase": "cleanup", "every_s": 2, "for_s": 1.5}
    document["hosts"].append(tight)
    document["faults"].append(lingering)
    return {**document, "name": "contested"}


def restores(seed, privileged):
    """The same, while an operator replaces the store's disks. No host crashes, so no VM may ever restart."""
    document = draw(seed, privileged)
    faults = [each for each in document["faults"] if each["kind"] not in CRASHES and "store" not in each["target"]]
    # An agent that starts beside running VMs has only the store to tell it whether they belong there.
    faults.append({"kind": "kill", "target": "any", "every_s": 2, "for_s": 1})
    vms = [*document["vms"], _group(LATE_GROUP, 12, "b", _device())]
    return {**document, "name": "restores", "vms": vms, "faults": faults}


def with_tenants(document):
    """Puts any scenario on a network with delay and jitter, whose links it shares with tenants' TCP flows."""
    draws = random.Random(f"network {document['seed']}")
    network = {
        "rtt_ms": draws.choice([1, 2, 10]),
        "jitter_ms": draws.choice([0.5, 2]),
        "tenant_flows": 1,
        "tenant_cc": draws.choice(["cubic", "bbr"]),
        "declared": draws.choice([False, True]),
    }
    # Nobody carries this action out. The flows start from the hosts that a workload drains.
    senders = {"drain": document["hosts"][0]["group"], "hosts": 4}
    return {**document, "network": {**document.get("network", {}), **network}, "actions": [senders]}


def capped(seed):
    """Two halves whose links are several times wider than the caps that their drains are given."""
    draws = random.Random(seed)
    half = {"count": 4, "racks": 2, "vm_slots": 30, "link_mbit": 400}
    return {
        "name": "capped",
        "seed": seed,
        "controllers": 3,
        "store_members": 3,
        "hosts": [{"group": "east", **half}, {"group": "west", **half}],
        "vms": [_group("racing", 40, "east", _device(regrow=_RACING), memory_mib=4, dirty_mib_s=0.05)],
        "faults": _host_faults(draws, privileged=True) + _control_faults(draws, privileged=True),
    }


def peak(seed, vms):
    """Two halves of a fleet, of which one is full. Thin links and a slow device keep a whole drain in flight."""
    draws = random.Random(seed)
    count = math.ceil(vms / _PEAK_VMS_PER_HOST)
    half = {"count": count, "racks": math.ceil(count / 10), "vm_slots": 2 * _PEAK_VMS_PER_HOST, "link_mbit": 150}
    slow = _device(count=1, load_ms=6000)
    quiet = {"dirty_mib_s": 0.03, "host_skew": 0.2}
    return {
        "name": "peak",
        "seed": seed,
        "controllers": 3,
        "store_members": 3,
        "network": {"rack_uplink_mbit": 800},
        "hosts": [{"group": "east", **half}, {"group": "west", **half}],
        "vms": [
            _group("racing", vms // 10, "east", _device(regrow=_RACING), slow, **quiet),
            _group("dense", vms - vms // 10, "east", _device(count=4, regrow=_RACING[:1]), slow, packed=True, **quiet),
        ],
        "faults": _host_faults(draws, privileged=True) + _control_faults(draws, privileged=True),
    }


def lopsided(seed):
    """Two halves again, each with wide links and thin, so that drains take attempts back. Some pauses are heavy."""
    draws = random.Random(seed)

    def half(name):
        return [
            {"group": name, "count": 4, "racks": 2, "vm_slots": 30, "link_mbit": draws.choice([400, 600])},
            {"group": f"{name}-thin", "count": 3, "vm_slots": 12, "link_mbit": draws.choice([30, 60])},
            {"group": f"{name}-old", "vm_slots": 6, "link_mbit": 200, "protocol": "legacy"},
        ]

    return {
        "name": "lopsided",
        "seed": seed,
        "controllers": 3,
        "store_members": 3,
        "hosts": half("east") + half("west"),
        "vms": [
            _group("racing", 36, "east", _device(regrow=_RACING), memory_mib=12, dirty_mib_s=0.05),
            # Its writes put it beyond `easy_migrations_complete`, as they should: no thin link can carry its pause.
            _group("heavy", 12, "east", _device(final_kib=1024), memory_mib=6, dirty_mib_s=1.5, size_spread=1),
        ],
        "faults": _host_faults(draws, privileged=True) + _control_faults(draws, privileged=True),
    }


def _group(name, count, on, *devices, **keys):
    sizes = {"memory_mib": 3, "size_spread": 2, "dirty_mib_s": 0.3}
    return {"group": name, "count": count, "on": on, "devices": list(devices), **sizes, **keys}


def _device(**keys):
    return {"count": 2, "initial_mib": 0.1, "load_ms": 30, "state_mib": 0.2, "dirty_mib_s": 0.02, **keys}


def _vms():
    ticking = [{"mib": 0.05, "every_ms": 300, "jitter_ms": 200}]
    livelock = [{"mib": 0.05, "every_ms": 100, "stagger_ms": 50, "driven_by": "device"}]
    return [
        _group("bare", 5, "a", zero_fraction=0.5),
        _group("racing", 10, "a", _device(regrow=_RACING)),
        _group("hot", 2, "a", _device(), dirty_mib_s=30, hot_fraction=1.0),
        _group("stuck", 2, "a", _device(load_ms=400, regrow=livelock), packed=True),
        _group("picky", 4, "b", _device(model="b2", shrink=[{"mib": 0.1, "first_ms": 20}])),
        _group("ticking", 5, "b", _device(regrow=ticking), packed=True),
        _group("elder", 5, "old", _device(regrow=ticking)),
    ]


def _host_faults(draws, privileged):
    def fault(kind):
        return {
            "kind": kind,
            "target": draws.choice(["source", "destination"]),
            "phase": draws.choice(_PHASES),
            "at_s": draws.uniform(0, 12),
            "every_s": draws.uniform(12, 30),
            "for_s": draws.choice([0.1, 0.5, 1, 2, 5]),
            "step_s": draws.choice(_CLOCK_STEPS_S),
        }

    kinds = _HOST_FAULTS + _PRIVILEGED_FAULTS if privileged else _HOST_FAULTS
    destroyed = {**fault("destroy"), "at_s": draws.uniform(5, 30), "times": 2}
    repeats = ["kill", *draws.choices(kinds, k=draws.randrange(10))]
    return [*map(fault, [*kinds, *repeats]), destroyed]


def _control_faults(draws, privileged):
    def fault(kind, target, every_s):
        timing = {"at_s": draws.uniform(2, every_s), "every_s": every_s, "for_s": draws.choice([0.3, 1, 2, 4])}
        return {"kind": kind, "target": target, **timing}

    cuts = ["cut_off", "cut_peer"] if privileged else []
    return [
        fault("kill", "controller", 15),
        fault("pause", "controller", 17),
        fault(draws.choice(["kill", *cuts]), "controller", 23),
        fault(draws.choice(["kill", "pause", *cuts]), "store", 25),
        fault(draws.choice(["old_disk", "empty_disk"]), "store", 50),
        fault("power_loss" if privileged else "crash", "store_all", 60),
        *({**fault("clock_step", "controller", 19), "step_s": step_s} for step_s in draws.sample(_CLOCK_STEPS_S, 2)),
    ]
