"""Bad input gets a clear error with the right status, and changes nothing."""

import contextlib
import math
import random

import pytest
from support.api import Api, channel
from support.certificates import dial
from support.cluster import SMALL, Cluster, eventually
from workload.messages import pb

MIB = 1 << 20
SPEC = {"memory_bytes": 4 * MIB}
DEVICE = {"count": 1, "model": "a1", "initial_bytes": MIB}


@pytest.fixture(scope="module")
def busy():
    """`slow` is migrating from host-0 to host-1, `idle` is on host-0, and host-2 is full."""
    with Cluster("--slots", "2") as cluster:
        cluster.start_slow_migration("slow")
        cluster.run("vm", "create", "idle", "--on", "host-0", *SMALL)
        cluster.run("vm", "create", "filler", "--count", 2, "--on", "host-2", *SMALL)
        yield cluster


def vm(**spec):
    return {"name": "new", "spec": SPEC | spec}


def device(**fields):
    return vm(devices=[DEVICE | fields])


REFUSALS = {
    "no spec": ("CreateVm", {"name": "new"}, "INVALID_ARGUMENT", "memory"),
    "absurd memory": ("CreateVm", vm(memory_bytes=2**64 - 1), "INVALID_ARGUMENT", "memory"),
    "a share above 1": ("CreateVm", vm(behaviour={"zero_fraction": 2}), "INVALID_ARGUMENT", "zero_fraction"),
    "not a number": ("CreateVm", vm(behaviour={"dirty_bytes_per_s": math.nan}), "INVALID_ARGUMENT", "dirty"),
    "absurdly many devices": ("CreateVm", device(count=2**32 - 1), "INVALID_ARGUMENT", "devices"),
    "a device with no model": ("CreateVm", device(model=""), "INVALID_ARGUMENT", "model"),
    "a negative load time": ("CreateVm", device(behaviour={"load_ms": -1}), "INVALID_ARGUMENT", "load_ms"),
    "a path as a name": ("CreateVm", vm() | {"name": "../etc"}, "INVALID_ARGUMENT", "name"),
    "a name in use": ("CreateVm", vm() | {"name": "idle"}, "ALREADY_EXISTS", "idle"),
    "a VM on an unknown host": ("CreateVm", vm() | {"host": "mars"}, "NOT_FOUND", "mars"),
    "a VM on a full host": ("CreateVm", vm() | {"host": "host-2"}, "RESOURCE_EXHAUSTED", "host-2"),
    "a model that no host has": ("CreateVm", device(model="z9"), "FAILED_PRECONDITION", "z9"),
    "an unknown VM": ("StartMigration", {"vm": "ghost"}, "NOT_FOUND", "ghost"),
    "a second migration": ("StartMigration", {"vm": "slow"}, "FAILED_PRECONDITION", "slow"),
    "an unknown destination": ("StartMigration", {"vm": "idle", "destination": "mars"}, "NOT_FOUND", "mars"),
    "a full destination": ("StartMigration", {"vm": "idle", "destination": "host-2"}, "RESOURCE_EXHAUSTED", "host-2"),
    "its own host": ("StartMigration", {"vm": "idle", "destination": "host-0"}, "FAILED_PRECONDITION", "host-0"),
    "a budget of 0": (
        "StartMigration",
        {"vm": "idle", "settings": {"pause_budget_ms": 0}},
        "INVALID_ARGUMENT",
        "budget",
    ),
    "a deadline of 0": (
        "StartMigration",
        {"vm": "idle", "settings": {"deadline_ms": 0}},
        "INVALID_ARGUMENT",
        "deadline",
    ),
    "deleting a migrating VM": ("DeleteVm", {"name": "slow"}, "FAILED_PRECONDITION", "slow"),
    "an unknown migration": ("CancelMigration", {"name": "ghost"}, "NOT_FOUND", "ghost"),
    "a drain of nothing": ("StartDrain", {}, "INVALID_ARGUMENT", "selector"),
    "a drain of an unknown host": ("StartDrain", {"selector": {"hosts": ["host-2", "mars"]}}, "NOT_FOUND", "mars"),
    "an unknown drain": ("PauseDrain", {"name": "ghost"}, "NOT_FOUND", "ghost"),
    "fencing an unknown host": ("FenceHost", {"name": "mars"}, "NOT_FOUND", "mars"),
    "fencing no run": ("FenceHost", {"name": "host-2"}, "INVALID_ARGUMENT", "run"),
    "fencing another run": ("FenceHost", {"name": "host-2", "run": 10**9}, "FAILED_PRECONDITION", "run"),
    "removing an unknown host": ("RemoveHost", {"name": "mars"}, "NOT_FOUND", "mars"),
    "removing a host that has VMs": ("RemoveHost", {"name": "host-2"}, "FAILED_PRECONDITION", "not empty"),
    "removing a destination": ("RemoveHost", {"name": "host-1"}, "FAILED_PRECONDITION", "not empty"),
    "recovering nothing": ("RecoverVms", {}, "INVALID_ARGUMENT", "from 1 to 25"),
    "recovering too many": ("RecoverVms", {"names": ["idle"] * 26}, "INVALID_ARGUMENT", "from 1 to 25"),
    "recovering an unknown VM": ("RecoverVms", {"names": ["ghost"]}, "NOT_FOUND", "ghost"),
    "recovering a VM that runs": ("RecoverVms", {"names": ["idle"]}, "FAILED_PRECONDITION", "idle"),
    "no earlier journal": (
        "RecoverVms",
        {"names": ["idle"], "earlier_journal": True},
        "FAILED_PRECONDITION",
        "journal",
    ),
    "adopting a recorded VM": ("AdoptVm", {"name": "idle", "host": "host-0"}, "NOT_FOUND", "unrecorded"),
    "ending a recorded VM": ("EndUnrecordedVm", {"name": "idle", "host": "host-0"}, "NOT_FOUND", "unrecorded"),
}


@pytest.mark.parametrize("case", REFUSALS)
def test_a_bad_request_is_refused_and_changes_nothing(busy, case):
    call, fields, wanted, culprit = REFUSALS[case]
    api = Api(busy)
    before = api.everything()
    status, message = api.refusal(call, **fields)
    assert status == wanted and culprit in message
    assert api.everything() == before


def test_bytes_that_are_no_request_are_refused(busy):
    reply = channel(busy).unary_unary("/baton.v1.Baton/CreateVm").future(b"\xff" * 64)
    assert reply.code().name in ("INVALID_ARGUMENT", "INTERNAL", "UNIMPLEMENTED")
    assert Api(busy).GetVm(name="idle").state == pb.Vm.RUNNING


@pytest.mark.parametrize("seed", range(3))
def test_a_garbled_peer_frame_ends_that_connection_and_disturbs_no_migration(busy, seed):
    with dial(busy.flag("host-1", "--listen"), busy.dir / "certs/host-host-2", "baton-host") as peer:
        peer.settimeout(60)
        peer.sendall(random.Random(seed).randbytes(256))
        with contextlib.suppress(ConnectionResetError):
            while peer.recv(4096):
                pass
    [migration] = Api(busy).ListMigrations().migrations
    assert (migration.state, migration.attempts) == (pb.Migration.RUNNING, 1)


def test_settings_are_refused_while_a_migration_cleans_up_and_after(cluster):
    api = Api(cluster)
    name = cluster.start_slow_migration("slow")["name"]
    change = {"name": name, "settings": {"pause_budget_ms": 999}}
    with cluster.paused("host-1"):
        api.CancelMigration(name=name)
        eventually(lambda: api.GetMigration(name=name).state == pb.Migration.CLEANING_UP, "cleanup")
        assert api.refusal("UpdateMigration", **change)[0] == "FAILED_PRECONDITION"
        eventually(lambda: "host-1" in api.GetMigration(name=name).waiting_for, "it to say whom it waits for")
    eventually(lambda: api.GetMigration(name=name).state == pb.Migration.FAILED, "the failure")
    assert not cluster.vm_processes("host-1")
    assert api.refusal("UpdateMigration", **change)[0] == "FAILED_PRECONDITION"
    assert api.GetMigration(name=name).settings.pause_budget_ms == 300
