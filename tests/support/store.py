"""Ways to act on the store's members in a cluster from `baton up`."""

import contextlib
import json
import signal
import subprocess

import pytest

from .cluster import SMALL, eventually

MEMBERS = ("store-0", "store-1", "store-2")


def disk(cluster, member):
    return cluster.dir / member / "data"


def logged(cluster, program, words):
    return (cluster.dir / program / "log").read_text(errors="replace").count(words)


def await_log(cluster, program, words):
    eventually(lambda: logged(cluster, program, words), f"{program} to log {words}")


def await_serving(cluster, *members):
    for member in members:
        await_log(cluster, member, '"message":"serving"')


def stop(cluster, *programs):
    """Also empties their logs, so that what is found there later is new."""
    for program in programs:
        cluster.kill(program, signal.SIGTERM)
        eventually(lambda: not program.startswith("store") or not cluster.processes(program), "its etcd to exit")
        (cluster.dir / program / "log").write_text("")


def edit_command(cluster, program, edit):
    """`edit` takes a stopped program's command line, and returns the one that it is to start with."""
    path = cluster.dir / "cluster.json"
    state = json.loads(path.read_text())
    entry = next(each for each in state["programs"] if each["name"] == program)
    entry["command"] = [str(word) for word in edit(entry["command"])]
    path.write_text(json.dumps(state))


def run_once(cluster, member, flag):
    return subprocess.run([*cluster.program(member)["command"], flag], capture_output=True, text=True)


def start_with_a_write(start_cluster):
    """A cluster of three members, whose VM has had a write confirmed."""
    cluster = start_cluster("--store-members", "3", "--hosts", "1")
    await_serving(cluster, *MEMBERS)
    cluster.run("vm", "create", "db", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    return cluster


def assert_store_works_and_remembers(cluster):
    """The host crashes first, so that the earlier write has to come from the store."""
    cluster.run("vm", "write", "db", 2, 222, "--timeout", "2m")
    cluster.crash("host-0")
    cluster.run("up")
    assert [cluster.run("vm", "read", "db", key, "--timeout", "2m").stdout for key in (1, 2)] == ["111\n", "222\n"]


@contextlib.contextmanager
def mounted(directory, *arguments):
    """Skips the test unless it may mount."""
    if subprocess.run(["mount", *map(str, arguments), directory], capture_output=True).returncode != 0:
        pytest.skip("mounting needs root")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
