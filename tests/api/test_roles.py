"""A certificate's role says what its holder may do, and a host's says which host it is."""

import itertools
import random

import grpc
import pytest
from support.api import ATTACH, CALLS, CHANGES, READS, TELL, Api, channel
from support.certificates import issue
from support.cluster import PATIENCE_S, SMALL, eventually
from workload.messages import generated, pb


def status_of(connection, path, request=b""):
    """Every kind of call looks like a stream on the wire."""
    try:
        next(connection.stream_stream(path)(iter([request]), timeout=PATIENCE_S), None)
    except grpc.RpcError as error:
        return error.code().name
    return "OK"


def hello(name):
    spec = {"name": name, "rack": "r", "peer_address": "127.0.0.1:1"}
    return generated("cluster").HostMessage(hello={"spec": spec | {"version": "0.3.0"}}).SerializeToString()


def test_a_viewer_may_read_everything_and_change_nothing(shared_cluster):
    viewer = channel(shared_cluster, shared_cluster.viewer)
    for name in CHANGES:
        assert status_of(viewer, f"/baton.v1.Baton/{name}") == "PERMISSION_DENIED", name
    for name in (name for name in READS if name.startswith("List")):
        assert status_of(viewer, f"/baton.v1.Baton/{name}") == "OK", name


@pytest.mark.parametrize("role", ["host", "controller"])
def test_the_services_own_certificates_do_not_open_the_api(shared_cluster, role):
    connection = channel(shared_cluster, issue(shared_cluster.dir / "certs", role, "stolen"))
    for name in CALLS:
        assert status_of(connection, f"/baton.v1.Baton/{name}") == "PERMISSION_DENIED", name


def test_an_operator_can_pose_as_neither_a_host_nor_a_controller(shared_cluster):
    assert status_of(channel(shared_cluster), ATTACH, hello("local")) == "PERMISSION_DENIED"
    assert status_of(channel(shared_cluster), TELL) == "PERMISSION_DENIED"


def test_a_host_acts_only_as_itself(shared_cluster):
    api = Api(shared_cluster)
    run = api.GetHost(name="host-0").run
    connection = channel(shared_cluster, issue(shared_cluster.dir / "certs", "host", "newcomer"))
    assert status_of(connection, ATTACH, hello("host-0")) == "PERMISSION_DENIED"
    assert status_of(connection, TELL) == "PERMISSION_DENIED"
    assert api.GetHost(name="host-0").run == run
    assert status_of(connection, ATTACH, hello("newcomer")) == "OK"


def test_another_authoritys_operator_is_not_let_in(shared_cluster, tmp_path):
    stranger = issue(tmp_path, "operator", "local")
    (stranger / "ca.crt").write_bytes((shared_cluster.operator / "ca.crt").read_bytes())
    assert status_of(channel(shared_cluster, stranger), "/baton.v1.Baton/ListHosts") == "UNAVAILABLE"


def test_an_oversized_request_is_refused(shared_cluster):
    assert status_of(channel(shared_cluster), "/baton.v1.Baton/CreateVms", bytes(9 << 20)) == "RESOURCE_EXHAUSTED"


def test_the_audit_trail_names_the_certificates_holder(shared_cluster):
    alice = Api(shared_cluster, issue(shared_cluster.dir / "certs", "operator", "alice"))
    alice.UndrainHosts(selector={"hosts": ["host-1"]})
    entry = alice.ListAudit().entries[0]
    assert (entry.caller, entry.call, entry.subject) == ("operator:alice", "UndrainHosts", "host-1")


def test_a_thousand_bad_requests_are_refused_and_disturb_no_drain(cluster):
    cluster.run("vm", "create", "vm", "--count", 6, "--on", "host-0", *SMALL, "--devices", "2", "--load", "1s")
    api = Api(cluster)
    operator, viewer = channel(cluster), channel(cluster, cluster.viewer)
    chance = random.Random(1)
    drain = api.StartDrain(selector={"hosts": ["host-0"]}, limits={"parallel": 3}).name
    # With no fields, this one asks for nothing and so succeeds.
    for name in itertools.islice(itertools.cycle(name for name in CHANGES if name != "CreateVms"), 250):
        path = f"/baton.v1.Baton/{name}"
        assert status_of(viewer, path) == "PERMISSION_DENIED"
        assert status_of(viewer, chance.choice([ATTACH, TELL])) == "PERMISSION_DENIED"
        assert status_of(operator, path) == "INVALID_ARGUMENT"
        assert status_of(operator, path, b"\xff" * 11 + chance.randbytes(100)) in ("INTERNAL", "UNIMPLEMENTED")
    eventually(lambda: api.GetDrain(name=drain).state == pb.Drain.FINISHED, "the drain to finish")
    migrations = api.ListMigrations().migrations
    assert [(each.state, each.attempts) for each in migrations] == [(pb.Migration.COMPLETED, 1)] * 6


def test_the_audit_trail_ends_with_the_creation_on_a_page_of_any_size(cluster):
    api = Api(cluster)
    api.UndrainHosts(selector={"hosts": ["host-0"]})
    first = api.ListAudit(size=1)
    last = api.ListAudit(size=1, token=first.next_page_token)
    whole = api.ListAudit(size=2)
    assert [*first.entries, *last.entries] == [*whole.entries]
    assert not last.next_page_token and not whole.next_page_token
    assert (last.entries[0].call, last.entries[0].caller) == ("CreateCluster", "operator:local")
