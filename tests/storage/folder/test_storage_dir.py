"""The guests' storage as an operator meets it: setting it up, upgrading to it, and a folder that is not the right one."""

import json
import shutil
import signal
import subprocess

import pytest

from support.cluster import PATIENCE_S, PROGRAMS, SMALL, baton, eventually


def test_a_folder_is_given_to_one_cluster(tmp_path):
    for _ in range(2):
        baton("storage", "create", tmp_path, "--cluster-id", "ours")
    assert "of cluster 'ours'" in baton("storage", "create", tmp_path, "--cluster-id", "theirs", status=1).stderr
    assert "no folder" in baton("storage", "create", tmp_path / "typo", "--cluster-id", "ours", status=3).stderr
    assert "not an id" in baton("storage", "create", tmp_path, "--cluster-id", "a b", status=2).stderr
    assert [(file.name, file.read_text()) for file in tmp_path.iterdir()] == [("cluster-id", "ours\n")]


def test_the_check_passes_no_folder_that_only_one_mount_has_seen(tmp_path):
    assert "nothing was seen" in baton("storage", "check", tmp_path, "--wait", "100ms", status=1).stderr
    assert "do not share" in baton("storage", "check", tmp_path, "--join", "5f0c81d2", status=3).stderr
    with subprocess.Popen([PROGRAMS / "baton", "storage", "check", tmp_path], stderr=subprocess.PIPE) as first:
        first.stderr.readline()
        assert "two hosts" in baton(*first.stderr.readline().decode().split()[1:], status=4).stderr
        assert first.wait(PATIENCE_S) == 4
    assert not list(tmp_path.iterdir())


def test_vms_that_ran_before_there_were_claims_get_them_and_run_on(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    processes = cluster.vm_processes()
    # Leaves the cluster as 0.1.0 would have: with no folder, and no flag for one.
    state = json.loads((cluster.dir / "cluster.json").read_text())
    for program in (each for each in state["programs"] if each["name"].startswith("host-")):
        cluster.kill(program["name"], signal.SIGTERM)
        at = program["command"].index("--storage-dir")
        del program["command"][at : at + 2]
    (cluster.dir / "cluster.json").write_text(json.dumps(state))
    shutil.rmtree(cluster.dir / "storage")

    cluster.run("up")
    claim = cluster.dir / "storage/vms/db/1"
    eventually(claim.exists, "the VM's claim")
    assert "host-0" in claim.read_text()
    cluster.run("vm", "write", "db", 2, 222)
    assert cluster.vm_processes() == processes
    cluster.run("migrate", "db", "--to", "host-1")
    assert (cluster.read("db", 1), cluster.read("db", 2)) == (111, 222)


@pytest.mark.parametrize("restarts", [False, True], ids=["under a running agent", "as the agent starts"])
@pytest.mark.parametrize("folder", ["unmounted", "another cluster's"])
def test_the_wrong_folder_starts_nothing_until_the_right_one_is_back(cluster, folder, restarts):
    cluster.run("vm", "create", "first", "--on", "host-0", *SMALL)
    storage = cluster.dir / "storage"
    away = storage.rename(cluster.dir / "away")
    storage.mkdir()
    if folder != "unmounted":
        baton("storage", "create", storage, "--cluster-id", "other")
    if restarts:
        cluster.restart("host-0")

    with cluster.background("vm", "create", "db", "--on", "host-0", *SMALL):
        eventually(lambda: "shared storage" in cluster.run("vm", "show", "db", status=None).stdout, "the reason")
        assert not cluster.ask_guest("host-0", "db", "stat")
        assert {file.name for file in storage.iterdir()} <= {"cluster-id"}
        shutil.rmtree(storage)
        away.rename(storage)
        cluster.await_state("vm", "db", "RUNNING")
