"""Prints a small workload in which keys and faults are combined at random, to find what no written one does.

    python3 tests/workloads/random_workload.py 7 > /tmp/7.toml && scripts/workload /tmp/7.toml --out /tmp/7

Rates are mild and there is room to spare, so a correct service passes every one.
"""

import json
import random
import sys

HOST_KINDS = "kill crash power_loss pause cut_off cut_peer cut_replies slow_link old_disk empty_disk corrupt".split()
PHASES = "any setup precopy paused handover cleanup".split()
BUSY_S = 20


def workload(seed):
    draws = random.Random(seed)
    pick = draws.choice
    members = pick([1, 3, 3])
    legacy = draws.random() < 0.2
    hosts = [
        {"group": name, "count": draws.randint(least, 5), "racks": pick([1, 2]), "link_mbit": pick([0, 200, 1000])}
        for name, least in (("a", 2), ("b", 4))
    ]
    if legacy:
        pick(hosts)["protocol"] = "legacy"
    vms = [vm_group(draws, name, legacy) for name in "xy"]
    if (hollow := draws.random()) < 0.15:
        hosts = [{**group, "hollow": True} for group in hosts]
    elif hollow < 0.3:
        hosts.append({"group": "c", "count": 6, "racks": 3, "link_mbit": 200, "hollow": True})
        vms[1]["on"] = "c"
    return {
        "name": f"random-{seed}",
        "seed": seed,
        "deadline_s": 90,
        "limit_s": 200,
        "controllers": pick([1, 2, 3]),
        "store_members": members,
        "tls": draws.random() < 0.8,
        "api_clients": pick([0, 0, 2]),
        "network": {"queue_ms": pick([5, 20, 100]), "rack_uplink_mbit": pick([0, 400]), "tenant_share": pick([0, 0.2])},
        "hosts": hosts,
        "vms": vms,
        "actions": actions(draws),
        "faults": faults(draws, members),
    }


def vm_group(draws, name, legacy):
    pick = draws.choice
    return {
        "group": name,
        "count": draws.randint(4, 12),
        "on": "a",
        "host_skew": pick([0, 1]),
        "memory_mib": pick([0.5, 4, 10]),
        "size_spread": pick([1, 2]),
        "zero_fraction": pick([0, 0.3, 1]),
        "dirty_mib_s": pick([0, 0.2, 0.5]),
        "hot_fraction": pick([0.1, 1]),
        "page_skew": pick([0, 1]),
        "client_writes_s": pick([0, 5, 30]),
        "packed": pick([True, False]),
        # Two legacy hosts may not be paired for a device that can regrow.
        "expect": "either" if legacy else "complete",
        "devices": [device_group(draws) for _ in range(pick([0, 1, 1, 2]))],
    }


def device_group(draws):
    pick = draws.choice
    regrow = [
        {
            "mib": pick([0.05, 0.3]),
            "on": on,
            "chance": pick([0.3, 1]),
            "times": pick([1, 2]),
            "every_ms": 300,
            "stagger_ms": pick([0, 40]),
            "jitter_ms": pick([0, 50]),
            "driven_by": pick(["guest", "device"]),
        }
        for on in ("timer", "ack_in_flight", "pause")
        if draws.random() < 0.4
    ]
    shrink = {"mib": pick([0.1, 2]), "part": pick(["bulk", "initial"]), "every_ms": 100, "times": pick([1, 3])}
    return {
        "count": draws.randint(1, 4),
        "initial_mib": pick([0, 0.2, 0.2]),
        "load_ms": pick([0, 30, 200]),
        "load_mib_s": pick([0, 20]),
        "state_mib": pick([0, 0.5]),
        "dirty_mib_s": pick([0, 0.02]),
        "final_kib": pick([0, 4, 32]),
        "regrow": regrow,
        "shrink": pick([[], [shrink]]),
    }


def actions(draws):
    drain_at = round(draws.uniform(2, BUSY_S - 5), 2)
    chosen = [{"migrate": name, "per_hour": 12000, "for_s": BUSY_S, "vm_skew": draws.choice([0, 1])} for name in "xy"]
    limits = draws.choice([{}, {"parallel": 3}, {"parallel": 20, "at_once": True}])
    chosen.append({"at_s": drain_at, "drain": "a", "hosts": draws.choice([0, 0, 1]), **limits})
    return chosen + [
        {"at_s": round(drain_at + draws.choice([0, 0.2, 1]), 2), **action}
        for action in ({"cancel": 0.5}, {"retune": 0.5, "pause_budget_ms": 250}, {"undrain": "a"})
        if draws.random() < 0.4
    ]


def faults(draws, members):
    pick = draws.choice
    count = pick([10, 30])
    aims = [(pick(HOST_KINDS), pick(["source", "destination"] * 2 + ["any", "a", "b"])) for _ in range(count)]
    aims += [(pick(HOST_KINDS[:8]), pick(["controller", "store", "store_all"])) for _ in range(pick([0, 1, 3]))]
    aims += [(pick(["old_disk", "empty_disk"]), "store")] * (members > 1) * pick([0, 1])
    chosen = [
        {"kind": kind, "target": target, "every_s": pick([0, 7]), "times": 2, "for_s": pick([0, 0.3, 2, 5])}
        for kind, target in aims
    ]
    chosen += [{"kind": "destroy", "target": pick(["source", "destination", "any"])}] * pick([0, 1, 2])
    return [{**fault, "phase": pick(PHASES), "at_s": round(draws.uniform(0, BUSY_S - 3), 2)} for fault in chosen]


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


if __name__ == "__main__":
    for key, value in workload(int(sys.argv[1])).items():
        print(f"{key} = {toml(value)}")
