"""What can be checked of the drain by virsh without libvirt."""

import pytest
from workload import REPOSITORY, CannotRun
from workload.load import load
from workload.plan import Plan
from workload.virsh import domain, drain


def plan_of(*overrides):
    return Plan(load(REPOSITORY / "workloads/real-guests.toml", overrides=overrides))


def test_only_real_guests_without_devices_can_be_drained():
    assert "no simulated devices" in drain.obstacle(plan_of())
    assert drain.obstacle(plan_of("vms.0.devices=[]")) is None


@pytest.mark.parametrize("text", ["2,1", "0,1,30", "a,b,c", "1,1,1,1,1"])
def test_a_tuning_is_three_or_four_numbers(text):
    with pytest.raises(CannotRun, match="three or four whole numbers"):
        drain.tuning(text)


def test_a_drain_ends_when_its_last_guest_runs_and_a_blackout_when_its_client_is_answered():
    events = [
        {"ev": "size", "nonzero_bytes": 250_000_000},
        {"ev": "waited", "t_call": 1, "t": 2},
        {"ev": "moved", "t_call": 10, "t_running": 11.5, "t": 11.6},
        {"ev": "waited", "t_call": 11.45, "t": 11.7},
        {"ev": "downtime", "ms": 50},
    ]

    def summary():
        plan = plan_of("vms.0.devices=[]", "vms.0.count=1")
        return drain.summarize(plan, [event | {"vm": "linux-0"} for event in events])

    assert (summary()["ok"], summary()["drain_over_floor"], summary()["blackout_ms"]["max"]) == (True, 1.5, 250)
    events.append({"ev": "connection_broken"})
    assert summary()["violations"] == ["a connection to linux-0 broke"]


def test_a_definition_names_its_hosts_cores():
    plan = plan_of()
    on_source = domain.on_cores(domain.xml_of(plan.real_guests[0], plan, REPOSITORY), [1, 2])
    assert '<vcpu placement="static" cpuset="7">1</vcpu>' in domain.on_cores(on_source, [7])
