"""A controller keeps its revocations in its --state-dir."""

import shutil
import subprocess
from pathlib import Path

import pytest

from support.cluster import baton, eventually

REFUSED, NO_ANSWER = 6, 5


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--hosts", 1, "--controller-count", 2)
    baton("certs", "--dir", cluster.dir / "certs", "--role", "operator", "thief")
    return cluster


def at_the_first(cluster, *arguments, operator="local", **options):
    certs = cluster.dir / f"certs/operator-{operator}"
    return baton(*arguments, "--controllers", cluster.controllers[0], "--certs", certs, **options)


def status_for_the_thief(cluster):
    return at_the_first(cluster, "cluster", "show", "--timeout", "1m", operator="thief", status=None).returncode


def state_dir(cluster):
    return Path(cluster.flag("controller-0", "--state-dir"))


def test_one_that_was_confirmed_holds_though_the_store_and_every_host_are_lost(cluster, tmp_path):
    cluster.run("cluster", "backup", tmp_path / "backup")
    at_the_first(cluster, "revoke", "operator:thief", "--timeout", "1m")
    for name in ("controller-0", "controller-1", "host-0", "store-0"):
        cluster.crash(name)
    shutil.rmtree(cluster.dir / "store-0/data")
    subprocess.run([*cluster.program("store-0")["command"], "--create", "--store-only"], check=True)

    cluster.start_only("store-0", "controller-0")
    assert status_for_the_thief(cluster) == REFUSED
    # It has yet to read a store, and must not have saved an empty list.
    cluster.crash("controller-0")
    cluster.run("cluster", "restore", tmp_path / "backup", "--timeout", "1m")
    cluster.start_only("controller-0")
    assert status_for_the_thief(cluster) == REFUSED
    listed = eventually(lambda: cluster.json("revocation", "list", "--timeout", "1m"), "the store to have it again")
    assert [each["name"] for each in listed] == ["operator:thief"]


def test_one_that_was_lifted_while_a_controller_was_down_stays_lifted(cluster):
    at_the_first(cluster, "revoke", "operator:thief", "--timeout", "1m")
    cluster.crash("controller-0")
    cluster.run("revocation", "lift", "operator:thief", "--timeout", "1m")
    cluster.start_only("controller-0")
    assert at_the_first(cluster, "revocation", "list", "--json", "--timeout", "1m").stdout.strip() == "[]"
    assert status_for_the_thief(cluster) == 0


def test_one_that_cannot_be_saved_is_in_force_but_not_confirmed(cluster):
    at_the_first(cluster, "host", "cordon", "host-0", "--reason", "test", "--timeout", "1m")
    shutil.rmtree(state_dir(cluster))
    state_dir(cluster).touch()
    assert (
        "--state-dir" in at_the_first(cluster, "revoke", "operator:thief", "--timeout", "8s", status=NO_ANSWER).stderr
    )
    assert status_for_the_thief(cluster) == REFUSED

    state_dir(cluster).unlink()
    at_the_first(cluster, "revoke", "operator:thief", "--timeout", "1m")
    assert [b"operator:thief" in file.read_bytes() for file in state_dir(cluster).iterdir()] == [True]


def test_a_damaged_file_revokes_nobody_and_is_written_again(cluster):
    at_the_first(cluster, "revoke", "operator:chief", "--timeout", "1m")
    cluster.crash("controller-0")
    (file,) = state_dir(cluster).iterdir()
    file.write_bytes(file.read_bytes().replace(b"chief", b"thief"))
    cluster.start_only("controller-0")
    assert status_for_the_thief(cluster) == 0
    eventually(lambda: b"operator:chief" in file.read_bytes(), "the file to be written again")
