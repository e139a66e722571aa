"""A VM with a policy was created after the backup, and is adopted."""

import pytest
from support.cluster import SMALL, eventually
from support.store import restore, stop


class PolicyIsLost(AssertionError):
    pass


only_in_memory = pytest.mark.xfail(reason="open bug: a new agent does not know it", raises=PolicyIsLost, strict=True)


@pytest.mark.parametrize("agent_restarts", [False, pytest.param(True, marks=only_in_memory)])
def test_it_keeps_its_policy(start_cluster, tmp_path, agent_restarts):
    cluster = start_cluster("--hosts", "2")
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("vm", "create", "db", "--on", "host-0", "--group", "db", "--pause-budget", "50ms", *SMALL)
    policy = cluster.await_state("vm", "db", "RUNNING")["policy"]
    if agent_restarts:
        stop(cluster, "host-0")
    restore(cluster, tmp_path / "backup")
    if agent_restarts:
        cluster.start_only("host-0")
    eventually(lambda: cluster.run("vm", "adopt", "db", "--on", "host-0", status=None).returncode == 0, "the adoption")
    if cluster.await_state("vm", "db", "RUNNING").get("policy") != policy:
        raise PolicyIsLost
