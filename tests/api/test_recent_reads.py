"""Reads that may be a few seconds old, through gRPC's headers and the command line."""

import shutil

import grpc
import pytest
from support.api import Api, channel
from support.cluster import PATIENCE_S, SMALL, eventually
from workload.messages import class_of, pb

RECENT = ("baton-max-age-ms", "4000")


def call(connection, name, /, *headers, **fields):
    """The answer, or the name of the status and its message; and the token."""
    described = pb.DESCRIPTOR.services_by_name["Baton"].methods_by_name[name]
    request, response = class_of(described.input_type), class_of(described.output_type)
    method = connection.unary_unary(f"/baton.v1.Baton/{name}", request.SerializeToString, response.FromString)
    try:
        answer, ended = method.with_call(request(**fields), metadata=headers, timeout=PATIENCE_S)
    except grpc.RpcError as error:
        answer, ended = (error.code().name, error.details()), error
    return answer, dict(ended.trailing_metadata()).get("baton-token")


def test_a_token_shows_its_write_on_another_controller(start_cluster):
    cluster = start_cluster("--controller-count", 2)
    writer, reader = (channel(cluster, controller=each) for each in (0, 1))
    for turn in map(str, range(50)):
        etag = Api(cluster).GetCluster().etag
        _, token = call(writer, "SetHostLabels", selector={"hosts": ["host-0"]}, set={"turn": turn}, etag=etag)
        host, _ = call(reader, "GetHost", RECENT, ("baton-after", token), name="host-0")
        assert host.spec.labels["turn"] == turn


@pytest.mark.parametrize(
    "headers",
    [[("baton-max-age-ms", age)] for age in ("", "-1", "soon")]
    + [[RECENT, RECENT], [("baton-after", "nonsense")], [RECENT, ("baton-after", "0" * 47)]],
)
def test_a_bad_age_or_token_is_refused_by_name(shared_cluster, headers):
    (status, message), token = call(channel(shared_cluster), "ListVms", *headers)
    assert status == "INVALID_ARGUMENT" and headers[-1][0] in message and token is None


def test_only_an_answer_from_the_mirror_has_a_token(shared_cluster):
    assert call(channel(shared_cluster), "GetVm", RECENT, name="absent")[1]
    assert call(channel(shared_cluster), "CreateVms")[1] is None


@pytest.mark.parametrize("age", [("--max-age", "3s"), ()], ids=["recent", "strict"])
def test_the_command_line_says_once_that_a_restore_has_lost_its_token(cluster, tmp_path, age):
    file = ("--token-file", tmp_path / "token")
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("host", "label", "host-0", "--set", "lost=yes", *file)
    assert cluster.json("host", "show", "host-0", "--max-age", "3s", *file)["spec"]["labels"]["lost"] == "yes"
    cluster.crash("store-0")
    shutil.rmtree(cluster.dir / "store-0/data")
    with cluster.paused("controller-0"), cluster.background("up"):
        cluster.run("cluster", "restore", tmp_path / "backup", "--timeout", "2m")
    eventually(lambda: cluster.json("cluster", "show", "--timeout", "2m")["state"] == "READY", "the restore to end")
    assert "restored" in cluster.run("host", "list", *age, *file, status=2).stderr
    assert "lost" not in cluster.json("host", "show", "host-0", "--max-age", "3s", *file)["spec"]["labels"]


def test_the_command_line_refuses_a_bad_age_or_file_and_changes_nothing(shared_cluster, tmp_path):
    (tmp_path / "notes").write_text("keep this\n")
    for file in ("notes", "absent/token", "."):
        refused = shared_cluster.run("vm", "create", "web", *SMALL, "--token-file", tmp_path / file, status=2)
        assert "token file" in refused.stderr
    assert (tmp_path / "notes").read_text() == "keep this\n" and shared_cluster.json("vm", "list") == []
    assert "--max-age" in shared_cluster.run("vm", "list", "--max-age", "soon", status=2).stderr
    assert "--max-age" in shared_cluster.run("host", "safe-to-reboot", "host-0", "--max-age", "3s", status=2).stderr
