"""Draws a network, a fleet and a mixture of VMs from a seed. The same seed always gives the same workload.

Each is sized so that its floor is 6 to 10 s, and so that every VM can converge there without throttling.
"""

import math
import random

from workload.checker.floor import predicted_floor_s
from workload.load import from_document
from workload.plan import MIB, Plan, bytes_per_s

SLOWEST_MBIT, FASTEST_MBIT = 30, 10_000
FLOOR_S = (6, 10)
BOTTLENECKS = ("link", "uplink", "receiver")
# Several times the floor: a drain that needs longer has missed its target by far, and is not worth waiting for.
_LIMIT_S = 45
# More VMs than this cost cores, and smaller ones than this are mostly overhead.
_MOST_VMS = 24
_SMALLEST_VM_MIB = 3


def draw(seed):
    """Returns the workload, as its file would hold it, and a line that describes it."""
    chance = random.Random(seed)
    bottleneck = chance.choice(BOTTLENECKS)
    hosts, uplink_mbit = _fleet(chance, bottleneck)
    network = _network(chance, uplink_mbit)
    sources = [group for group in hosts if group["group"].startswith("old")]
    document = {
        "name": f"random-{seed}",
        "seed": seed,
        "limit_s": _LIMIT_S,
        "pause_budget_ms": _pause_budget_ms(network),
        "network": network,
        "hosts": hosts,
        "actions": [{"drain": group["group"]} for group in sources],
    }
    _add_vms(chance, document, sources)
    return document, _describe(document, bottleneck)


def _log_uniform(chance, low, high):
    return math.exp(chance.uniform(math.log(low), math.log(high)))


def _mbit(value):
    return round(min(max(value, SLOWEST_MBIT), FASTEST_MBIT))


def _network(chance, uplink_mbit):
    """Tenants' flows fill the drain's own bottleneck: the sources' links, their uplink, or the receivers' links."""
    rtt_ms = 0 if chance.random() < 0.1 else round(_log_uniform(chance, 0.3, 20), 1)
    return {
        "queue_ms": round(_log_uniform(chance, 0.5, 200), 1),
        "rack_uplink_mbit": uplink_mbit,
        "rtt_ms": rtt_ms,
        "jitter_ms": round(rtt_ms * chance.uniform(0, 0.25), 2),
        "loss": chance.choice([0, 0, round(_log_uniform(chance, 1e-4, 1e-3), 5)]),
        "tenant_flows": chance.choice([0, chance.randint(1, 6)]),
        "tenant_share": chance.choice([0, 0, round(chance.uniform(0.1, 0.4), 2)]) if uplink_mbit else 0,
        "tenant_cc": chance.choice(["cubic", "bbr"]),
        "declared": chance.random() < 0.5,
    }


def _fleet(chance, bottleneck):
    """The groups of hosts and the racks' uplink. The bottleneck carries at most FASTEST_MBIT in all, to spare cores."""
    link = _log_uniform(chance, SLOWEST_MBIT, FASTEST_MBIT)
    count, uplink = chance.randint(2, 6), 0
    if bottleneck == "link":
        count = min(chance.randint(1, 4), int(FASTEST_MBIT / link))
        receivers, receiver_link = count + chance.randint(1, 2), link * chance.choice([1, 1, 2])
    elif bottleneck == "uplink":
        uplink = _mbit(link * chance.uniform(0.5, count / 2))
        receivers, receiver_link = count + chance.randint(0, 2), link
    else:
        receivers = chance.randint(1, 2)
        receiver_link = min(link * chance.uniform(0.5, count / 2), FASTEST_MBIT) / receivers
    sources = _uneven(chance, "old", count, link)
    if uplink:
        # Groups have racks of their own, and these hosts must share one.
        sources = [{"group": "old", "count": count, "link_mbit": _mbit(link)}]
    destinations = [
        group | {"racks": min(2, group["count"])} for group in _uneven(chance, "new", receivers, receiver_link)
    ]
    return sources + destinations, uplink


def _uneven(chance, name, count, link):
    """Sometimes up to half of the hosts have slower links."""
    slower = chance.randint(1, count // 2) if count > 1 and chance.random() < 0.4 else 0
    groups = [{"group": name, "count": count - slower, "link_mbit": _mbit(link)}]
    if slower:
        groups.append({"group": f"{name}-slow", "count": slower, "link_mbit": _mbit(link * chance.uniform(0.3, 0.7))})
    return groups


def _pause_budget_ms(network):
    """The default, unless tenants keep a deep queue full: a pause's few round trips must each wait in it."""
    round_trip_ms = network["rtt_ms"] + (network["queue_ms"] if network["tenant_flows"] else 0)
    return max(300, round(100 + 4 * round_trip_ms))


def _slowest_path_mib_s(document):
    """What one migration can count on, if it is alone."""
    network = document["network"]
    uplink_mbit = network["rack_uplink_mbit"] * (1 - network["tenant_share"])
    mbit = min(uplink_mbit or math.inf, *(group["link_mbit"] for group in document["hosts"]))
    return bytes_per_s(mbit) / MIB / (2 if network["tenant_flows"] else 1)


def _add_vms(chance, document, sources):
    floor_s = chance.uniform(*FLOOR_S)
    path_mib_s = _slowest_path_mib_s(document)
    source_count = sum(group["count"] for group in sources)
    most = min(_MOST_VMS, int(path_mib_s * floor_s / _SMALLEST_VM_MIB))
    count = max(source_count, min(most, source_count * chance.randint(1, 6)))
    shapes = []
    for group in sources:
        its_count = max(1, count * group["count"] // source_count)
        # At most a quarter are hard to move, since the floor allows nothing for what they rewrite.
        hard = chance.randint(0, math.ceil(its_count / 4)) if its_count > 1 else 0
        kinds = (
            (chance.choice(["plain", "devices", "devices"]), its_count - hard),
            (chance.choice(["busy", "heavy"]), hard),
        )
        shapes += [_shape(chance, group["group"], kind, number) for kind, number in kinds if number]
    # Final state does not grow with a VM's size, so the size is found in a few steps.
    size_mib = path_mib_s
    for _ in range(5):
        document["vms"] = [_vm_group(*shape, size_mib, path_mib_s, count) for shape in shapes]
        size_mib *= floor_s / predicted_floor_s(Plan(from_document(document)))


def _shape(chance, hosts, kind, count):
    """What does not depend on a VM's size: its group's keys, its devices' keys, and how hard it is, from 0.5 to 1."""
    group = {
        "group": f"{kind}-on-{hosts}",
        "on": hosts,
        "count": count,
        "host_skew": chance.choice([0, 0.3, 0.8]),
        "size_spread": chance.choice([1, 1.5, 2.5]) if kind in ("plain", "devices") else 1,
        "zero_fraction": chance.choice([0, 0, 0.2]),
        "hot_fraction": 0.3 if kind == "busy" else 0.1,
        "page_skew": chance.choice([0, 0.8]),
        "client_writes_s": 2,
        "packed": chance.random() < 0.75,
    }
    return (
        kind,
        group,
        {"count": chance.choice([2, 4, 8, 12]), "load_ms": chance.choice([20, 100, 300])},
        chance.uniform(0.5, 1),
    )


def _vm_group(kind, group, devices, hardness, size_mib, path_mib_s, all_vms):
    # A busy guest rewrites up to 15% of what its path carries. The quiet ones rewrite up to 3% between them.
    dirty_mib_s = hardness * path_mib_s * (0.15 if kind == "busy" else 0.03 / all_vms)
    group = group | {"memory_mib": round(size_mib, 2), "dirty_mib_s": round(dirty_mib_s, 4)}
    if kind == "plain":
        return group
    # Heavy final state takes up to 60 ms of its path, and any other up to 4.
    final_kib = hardness * path_mib_s * 1024 * (0.06 if kind == "heavy" else 0.004) / devices["count"]
    device_mib = size_mib / 2 / devices["count"]
    devices = devices | {
        "initial_mib": round(device_mib / 8, 4),
        "state_mib": round(device_mib * 7 / 8, 4),
        "final_kib": math.ceil(final_kib),
        "regrow": [{"mib": round(device_mib / 32, 4), "on": "ack_in_flight", "chance": 0.25, "times": 2}],
    }
    return group | {"memory_mib": round(size_mib / 2, 2), "devices": [devices]}


def _describe(document, bottleneck):
    network = document["network"]

    def links(side):
        return "+".join(f"{each['count']}x{each['link_mbit']}" for each in document["hosts"] if side in each["group"])

    parts = [
        f"{links('old')} to {links('new')} Mbit/s",
        f"uplink {network['rack_uplink_mbit']}" if bottleneck == "uplink" else f"limited by {bottleneck}",
        f"queue {network['queue_ms']} ms",
        f"rtt {network['rtt_ms']}+{network['jitter_ms']} ms",
        network["loss"] and f"loss {network['loss']:.3%}",
        network["tenant_flows"] and f"{network['tenant_flows']} {network['tenant_cc']}",
        network["tenant_share"] and f"tenant share {network['tenant_share']}",
        network["declared"] and "declared",
        " + ".join(f"{group['count']} {group['group'].partition('-')[0]}" for group in document["vms"]) + " VMs",
    ]
    return ", ".join(filter(None, parts))
