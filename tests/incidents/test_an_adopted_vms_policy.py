"""A VM with a policy was created after the backup, and is adopted."""

import pytest
from support.cluster import SMALL, eventually
from support.store import restore, stop


@pytest.mark.parametrize(
    "agent_restarts, meanwhile",
    [
        (False, ""),
        (True, ""),
        (True, "vm set db --pause-budget 80ms"),
        (True, "vm restart db"),
        (True, "vm set db --pause-budget 5s; migrate db --to host-1"),
    ],
)
def test_it_keeps_its_policy(start_cluster, tmp_path, agent_restarts, meanwhile):
    cluster = start_cluster("--hosts", "2")
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("vm", "create", "db", "--on", "host-0", "--group", "db", "--pause-budget", "50ms", *SMALL)
    for command in filter(None, meanwhile.split(";")):
        cluster.run(*command.split())
    vm = cluster.await_state("vm", "db", "RUNNING")
    host, policy = vm["host"], vm["policy"]
    if agent_restarts:
        stop(cluster, host)
    restore(cluster, tmp_path / "backup")
    if agent_restarts:
        cluster.start_only(host)
    eventually(lambda: cluster.run("vm", "adopt", "db", "--on", host, status=None).returncode == 0, "the adoption")
    assert cluster.await_state("vm", "db", "RUNNING").get("policy") == policy
