"""A call that is repeated with its key, on any controller, changes nothing more."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.api import Api
from support.cluster import SMALL, Cluster, eventually
from workload.messages import pb

SPEC = {"memory_bytes": 4 << 20}


@pytest.fixture(scope="module")
def pair():
    with Cluster("--controller-count", "2") as cluster:
        yield cluster


def test_racing_repeats_on_two_controllers_start_one_migration(pair):
    pair.run("vm", "create", "raced", *SMALL)
    apis = [Api(pair, controller=index % 2) for index in range(8)]
    with ThreadPoolExecutor(len(apis)) as pool:
        names = set(pool.map(lambda api: api.StartMigration(vm="raced", idempotency_key="race").name, apis))
    assert len(names) == len(apis[0].ListMigrations(filter={"vm": "raced"}).migrations) == 1


def test_a_late_repeat_of_a_delete_spares_a_new_vm_of_that_name(pair):
    api = Api(pair)
    etag = api.CreateVm(name="reborn", spec=SPEC).etag
    api.DeleteVm(name="reborn", etag=etag, idempotency_key="delete")
    eventually(lambda: "reborn" not in [vm.name for vm in api.ListVms().vms], "the VM to go")
    api.CreateVm(name="reborn", spec=SPEC)
    Api(pair, controller=1).DeleteVm(name="reborn", etag=etag, idempotency_key="delete")
    for stale in (etag, ""):
        assert api.refusal("DeleteVm", name="reborn", etag=stale)[0] == "FAILED_PRECONDITION"
    assert api.GetVm(name="reborn").state != pb.Vm.DELETING


def test_a_key_cannot_be_reused_for_another_request(pair):
    api = Api(pair)
    api.CreateVm(name="first", spec=SPEC, idempotency_key="reused")
    status, message = api.refusal("CreateVm", name="second", spec=SPEC, idempotency_key="reused")
    assert status == "INVALID_ARGUMENT" and "key" in message
    assert api.refusal("GetVm", name="second")[0] == "NOT_FOUND"


def test_what_one_controller_confirms_the_other_shows_at_once(pair):
    apis = [Api(pair, controller=index) for index in range(2)]
    for number in range(20):
        name = apis[number % 2].CreateVm(name=f"seen-{number}", spec=SPEC).name
        assert apis[1 - number % 2].GetVm(name=name).name == name


def test_a_key_outlives_the_controller_and_the_store_being_killed(cluster):
    request = {"selector": {"hosts": ["host-0"]}, "idempotency_key": "durable"}
    name = Api(cluster).StartDrain(**request).name
    cluster.crash("controller-0")
    cluster.crash("store-0")
    cluster.run("up")
    api = Api(cluster)
    assert api.StartDrain(**request).name == name and len(api.ListDrains().drains) == 1
