"""The guests' storage as an operator meets it: setting it up, upgrading to it, and a folder that is not the right one."""

import json
import shutil
import signal
import subprocess
import time

import pytest

from support.cluster import PATIENCE_S, PROGRAMS, SMALL, baton, eventually
from support.store import mounted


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
    # Leaves the cluster with no folder, and no flag for one.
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


def test_an_agent_that_waits_for_a_controller_does_not_blame_the_storage(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.kill("controller-0")
    cluster.kill("host-0")
    cluster.start_only("host-0")
    log = cluster.dir / "host-0/log"
    eventually(lambda: "adopted" in log.read_text(), "the agent to adopt db")
    time.sleep(6)  # The storage is called silent after 5 s.
    assert "shared storage" not in log.read_text()


def test_a_full_storage_stops_no_guest_and_all_goes_on_once_it_has_room(cluster, tmp_path):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    storage = cluster.dir / "storage"
    eventually(lambda: len(list(storage.glob("hosts/*/1"))) == 3 and not list(storage.rglob(".draft-*")), "every host")
    shutil.copytree(storage, tmp_path / "files")
    with mounted(storage, "-t", "tmpfs", "-o", "size=1m", "small"):
        shutil.copytree(tmp_path / "files", storage, dirs_exist_ok=True)
        with pytest.raises(OSError):
            (storage / "filler").write_bytes(bytes(1 << 20))
        migration = cluster.json("migrate", "db", "--no-wait")["name"]
        cluster.run("vm", "create", "new", *SMALL, "--no-wait")
        assert "No space left" in cluster.await_state("vm", "new", "FAILED")["waiting_for"]
        assert "No space left" in cluster.run("migration", "explain", "db").stdout
        assert '"running"' in cluster.ask_guest("host-0", "db", "stat")
        assert cluster.ask_guest("host-0", "db", "write 1 111", within_s=1) is None

        (storage / "filler").unlink()
        cluster.await_state("vm", "new", "RUNNING")
        assert cluster.await_state("migration", migration, "COMPLETED", "FAILED")["state"] == "COMPLETED"
        assert cluster.read("db", 1) == 111
