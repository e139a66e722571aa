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


def restore(cluster, backup):
    cluster.crash("store-0")
    shutil.rmtree(cluster.dir / "store-0/data")
    with cluster.paused("controller-0"), cluster.background("up"):
        cluster.run("cluster", "restore", backup, "--timeout", "2m")
    eventually(lambda: cluster.json("cluster", "show", "--timeout", "2m")["state"] == "READY", "the restore to end")


@pytest.mark.parametrize("age", [("--max-age", "3s"), ()], ids=["recent", "strict"])
def test_the_command_line_says_once_that_a_restore_has_lost_its_token(cluster, tmp_path, age):
    file = ("--token-file", tmp_path / "token")
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("host", "label", "host-0", "--set", "lost=yes", *file)
    assert cluster.json("host", "show", "host-0", "--max-age", "3s", *file)["spec"]["labels"]["lost"] == "yes"
    restore(cluster, tmp_path / "backup")
    assert "restored" in cluster.run("host", "list", *age, *file, status=2).stderr
    assert "lost" not in cluster.json("host", "show", "host-0", "--max-age", "3s", *file)["spec"]["labels"]


def test_no_other_command_hides_a_restore_from_the_next_read(cluster, tmp_path):
    files = {cause: ("--token-file", tmp_path / cause) for cause in ("typo", "watch", "completion", "change")}
    cluster.run("cluster", "backup", tmp_path / "backup")
    for file in files.values():
        cluster.run("host", "label", "host-0", "--set", "lost=yes", *file)
    cluster.run("fencing", "set", "--reserve", "500", *files["typo"], status=2)
    cluster.run("vm", "create", "web", *SMALL)
    cluster.run("migrate", "web", *files["watch"])
    cluster.run("vm", "delete", "web")
    etag = cluster.json("cluster", "show")["etag"]
    restore(cluster, tmp_path / "backup")
    cluster.run(*files["completion"], "completion", "--line", "baton host show ")
    # With an etag, it makes no read first.
    cluster.run("revoke", "operator:bob", "--reason", "left", "--etag", etag, *files["change"], status=4)
    read = ("host", "list", "--max-age", "3s")
    firsts = {cause: cluster.run(*read, *file, status=None) for cause, file in files.items()}
    assert [cause for cause, first in firsts.items() if first.returncode != 2 or "restored" not in first.stderr] == []
    for file in files.values():
        cluster.run(*read, *file)


def test_the_command_line_says_once_that_its_token_is_damaged(shared_cluster, tmp_path):
    (tmp_path / "token").write_text("baton-token damaged\n")
    assert "not a token" in shared_cluster.run("host", "list", "--token-file", tmp_path / "token", status=2).stderr
    shared_cluster.run("host", "list", "--token-file", tmp_path / "token")


def test_the_command_line_refuses_a_bad_age_or_file_and_changes_nothing(shared_cluster, tmp_path):
    (tmp_path / "notes").write_text("keep this\n")
    for file in ("notes", "absent/token", "."):
        refused = shared_cluster.run("vm", "create", "web", *SMALL, "--token-file", tmp_path / file, status=2)
        assert "token file" in refused.stderr
    assert (tmp_path / "notes").read_text() == "keep this\n" and shared_cluster.json("vm", "list") == []
    assert "--max-age" in shared_cluster.run("vm", "list", "--max-age", "soon", status=2).stderr
    assert "--max-age" in shared_cluster.run("host", "safe-to-reboot", "host-0", "--max-age", "3s", status=2).stderr
