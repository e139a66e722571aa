"""The runner starts no host over its memory_gib or device_slots, and notices when the service puts one over."""

import collections

import pytest

from workload.checker import summarize
from workload.load import from_document
from workload.plan import Plan
from workload.schema import Invalid


def plan(**limits):
    hosts = [{"group": "h", "count": 3, **limits}]
    vms = [{"group": "vm", "on": "h", "count": 6, "host_skew": 3, "memory_mib": 64, "devices": [{"count": 4}]}]
    return Plan(from_document({"name": "limits", "hosts": hosts, "vms": vms}))


LIMITS = [{"memory_gib": 0.125}, {"device_slots": 9}, {"vm_slots": 2}]


@pytest.mark.parametrize("limits", LIMITS)
def test_skewed_vms_spill_over_to_hosts_with_room(limits):
    assert set(collections.Counter(vm.host.name for vm in plan(**limits).vms.values()).values()) == {2}


@pytest.mark.parametrize("key, value", [("memory_gib", 0.1), ("device_slots", 7)])
def test_vms_that_cannot_fit_make_the_file_invalid(key, value):
    with pytest.raises(Invalid, match=f"hosts.0.{key}"):
        plan(**{key: value})


def excesses(limits, *events):
    state = {"from": "boot", "step": 0, "digest": "0", "epoch": 1, "sequence": 0, "t_all": 0}
    boots = [{"ev": "run", "vm": f"vm-{i}", "host": "h-0", **state} for i in range(2)]
    history = [{"t": t, **event} for t, event in enumerate([*boots, *events])]
    return [each for each in summarize(plan(**limits), history)["violations"] if each.startswith("limits")]


@pytest.mark.parametrize("limits", LIMITS)
def test_a_third_vm_may_begin_to_arrive_only_once_another_has_left(limits):
    attempt = {"attempt": "vm-2#1", "migration": "m", "role": "destination", "peer": "h-1", "phase": "precopy"}
    arrival = {"ev": "attempt", "vm": "vm-2", "host": "h-0", **attempt}
    [excess] = excesses(limits, arrival)
    assert "with vm-2, h-0 had" in excess
    assert not excesses(limits, {"ev": "gave_up", "vm": "vm-0", "host": "h-0"}, arrival)
