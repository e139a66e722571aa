"""Reading workload files, and expanding them into hosts and VMs."""

import collections
import re

import pytest

from workload import REPOSITORY, CannotRun
from workload.load import load
from workload.plan import MIB, Plan
from workload.specs import vm_spec

WORKLOADS = REPOSITORY / "workloads"


def smoke(*overrides, seed=None):
    return load(WORKLOADS / "smoke.toml", seed, overrides)


@pytest.mark.parametrize("path", sorted(WORKLOADS.rglob("*.toml")), ids=lambda path: path.stem)
def test_every_workload_in_the_repository_is_valid(path):
    assert load(path).name == path.stem


@pytest.mark.parametrize(
    "override, named",
    [
        ("pause_budget_ms=0", "pause_budget_ms"),
        ("limit_s=nan", "limit_s"),
        ("tls=1", "tls"),
        ("controllers=true", "controllers"),
        ("colour=3", "colour"),
        ("network.tenant_share=1", "network.tenant_share"),
        ("network.loss=1", "network.loss"),
        ("network.tenant_cc=vegas", "network.tenant_cc"),
        ("vms.0.backend=xen", "vms.0.backend"),
        ("vms.0.backend=qemu", "vms.0.memory_mib"),
        ("vms.0.devices.0.stop_ms=-30", "vms.0.devices.0.stop_ms"),
        ("actions=[{rollout='nowhere'}]", "actions.0.rollout"),
        ("actions=[{rollout='old', max_out=0}]", "actions.0.max_out"),
        ("hosts=[]", "hosts"),
        ("hosts=[{count=2}]", "hosts.0.group"),
        ("hosts.new.group=old", "hosts.1.group"),
        ("hosts.old.count=1.5", "hosts.0.count"),
        ("hosts.old.vm_slots=4", "vms.1.count"),
        ("hosts.7.count=1", "hosts.7.count"),
        ("vms.0.on=nowhere", "vms.0.on"),
        ("vms.0.reasons=['bored']", "vms.0.reasons.0"),
        ("vms.0.devices.0.model=z9", "vms.0.devices.0.model"),
        ("vms.0.devices.0.regrow.0.chance=1.5", "vms.0.devices.0.regrow.0.chance"),
        ("vms.0.devices.0.regrow.0.every_ms=0", "vms.0.devices.0.regrow.0.every_ms"),
        ("actions.0.cancel=0.5", "actions.0"),
        ("actions=[{migrate='old'}]", "actions.0.migrate"),
        ("faults=[{kind='flood'}]", "faults.0.kind"),
        ("faults=[{kind='kill', target='nobody'}]", "faults.0.target"),
        ("faults=[{kind='empty_disk', target='store'}]", "faults.0.target"),
        ("faults=[{kind='corrupt', target='controller'}]", "faults.0.target"),
        ("faults=[{kind='hang_device', target='store'}]", "faults.0.target"),
    ],
)
def test_an_invalid_file_is_refused_naming_the_key(override, named):
    with pytest.raises(CannotRun, match=re.escape(f" {named}: ")):
        smoke(override)


@pytest.mark.parametrize(
    "override",
    [
        "actions.1.restore=nobody",
        "hosts.due.hollow=false",
        "vms=[{group='steady', on='rest', count=0}]",
        "faults=[{kind='kill'}]",
        "actions.1.at_s=5",
        "actions.0={restore='away'}",
    ],
)
def test_a_restore_is_refused_in_a_file_that_the_checker_could_not_judge(override):
    with pytest.raises(CannotRun, match=re.escape(" actions.1.restore: ")):
        load(WORKLOADS / "fleet-restore.toml", None, [override])


def test_tenants_flows_go_from_each_drained_host_to_the_others_in_turn():
    overrides = ["hosts.old.count=3", "hosts.new.count=3", "actions.0.hosts=2", "network.tenant_flows=3"]
    plan = Plan(load(WORKLOADS / "real-network.toml", None, overrides))
    flows = [f"{source.name} {destination.name}" for source, destination in plan.tenant_flows]
    assert flows == ["old-0 old-2", "old-0 new-0", "old-0 new-1", "old-1 new-2", "old-1 old-2", "old-1 new-0"]


def test_tenants_flows_need_something_to_limit_them():
    unlimited = ["hosts.old.link_mbit=0", "hosts.new.link_mbit=0", "network={tenant_flows=1}"]
    with pytest.raises(CannotRun, match="network.tenant_flows: needs a link_mbit"):
        Plan(load(WORKLOADS / "real-network.toml", None, unlimited))


def test_a_minority_of_the_store_may_lose_its_disks_but_no_more():
    smoke("store_members=3", "faults=[{kind='old_disk', target='store', every_s=5}, {kind='destroy', target='store'}]")
    with pytest.raises(CannotRun, match="majority"):
        smoke("store_members=3", "faults=[{kind='old_disk', target='store_all'}]")
    with pytest.raises(CannotRun, match="majority"):
        smoke("store_members=3", "faults=[{kind='destroy', target='store', every_s=5, times=2}]")


@pytest.mark.parametrize(
    "size, fault",
    [
        ("controllers=1", "target='controller'"),
        ("controllers=3", "target='controller', every_s=5"),
        ("store_members=2", "target='store'"),
        ("store_members=4", "target='store', every_s=5, times=2"),
        ("store_members=5", "target='store', every_s=60"),
    ],
)
def test_any_controller_and_up_to_half_of_the_store_may_be_destroyed(size, fault):
    assert smoke(size, f"faults=[{{kind='destroy', {fault}}}]").faults


def test_overrides_pick_items_by_index_or_group_and_make_missing_tables():
    workload = smoke("vms.plain.count=3", "vms[0].devices[0].load_ms=2.5", "network.queue_ms=50", seed=9)
    assert workload.vms[1].count == 3
    assert workload.vms[0].devices[0].load_ms == 2.5
    assert (workload.network.queue_ms, workload.seed) == (50, 9)


def test_hosts_are_dealt_over_their_own_racks():
    plan = Plan(smoke("hosts.new.count=3", "hosts.new.racks=2"))
    assert [host.rack for host in plan.hosts.values()] == ["old-rack-0", "new-rack-0", "new-rack-1", "new-rack-0"]


@pytest.mark.parametrize(
    "skew, slots, spread", [(0, 64, [6, 6, 6, 6]), (1, 64, [11, 6, 4, 3]), (3, 10, [10, 10, 3, 1])]
)
def test_vms_are_spread_by_zipf_slots_permitting(skew, slots, spread):
    plan = Plan(
        smoke(
            "hosts.old.count=4",
            f"hosts.old.vm_slots={slots}",
            f"vms=[{{group='v', on='old', count=24, host_skew={skew}}}]",
        )
    )
    counts = collections.Counter(vm.host.name for vm in plan.vms.values())
    assert [counts[f"old-{i}"] for i in range(4)] == spread


def test_size_spread_scales_sizes_and_dirty_rates_but_not_loading_or_final_state():
    plan = Plan(smoke("vms.accel.size_spread=4", "vms.accel.devices.0.load_mib_s=7"))
    vm = plan.vms["accel-0"]
    spec = vm_spec(vm, seed=1)
    device = spec.devices[0]
    assert 0.25 <= vm.scale <= 4 and vm.scale != 1
    scaled = (spec.memory_bytes, spec.behaviour.dirty_bytes_per_s, device.state_bytes, device.behaviour.regrow[0].bytes)
    assert scaled == pytest.approx([mib * MIB * vm.scale for mib in (64, 4, 4, 0.5)], rel=1e-3)
    assert (device.final_bytes, device.behaviour.load_bytes_per_s, device.can_regrow) == (4096, 7 * MIB, True)


def test_the_seed_alone_decides_the_plan_and_every_guest_has_its_own():
    def specs(seed):
        return [vm_spec(vm, seed) for vm in Plan(smoke("vms.0.size_spread=2", seed=seed)).vms.values()]

    assert specs(1) == specs(1)
    assert len({spec.behaviour.seed for spec in specs(1) + specs(2)}) == 10


@pytest.mark.parametrize(
    "fault", ["kind='crash', racks=1", "kind='cut_peer', target='old', racks=1", "kind='crash', target='old', racks=2"]
)
def test_a_fault_by_racks_needs_whole_hosts_of_a_group_that_has_so_many_racks(fault):
    with pytest.raises(CannotRun, match="faults.0.racks"):
        smoke(f"faults=[{{{fault}}}]")
