"""Ways to act on the store's members in a cluster from `baton up`."""

import contextlib
import json
import shutil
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


def run_once(cluster, member, *flags):
    return subprocess.run([*cluster.program(member)["command"], *flags], capture_output=True, text=True)


def copy_store(cluster, name="copy"):
    """Of a store of one member, which is stopped meanwhile."""
    stop(cluster, "store-0")
    shutil.copytree(disk(cluster, "store-0"), cluster.dir / "store-0" / name)
    cluster.run("up")


def roll_store_back(cluster, *also_stopped, to="copy"):
    """Leaves the store stopped."""
    stop(cluster, "store-0", *also_stopped)
    shutil.rmtree(disk(cluster, "store-0"))
    shutil.copytree(cluster.dir / "store-0" / to, disk(cluster, "store-0"))


def lose_store(cluster):
    """Starts an empty one in its place, as the runbook says to do before a restore."""
    cluster.crash("store-0")
    shutil.rmtree(disk(cluster, "store-0"))
    cluster_id = cluster.flag("controller-0", "--cluster-id")
    assert run_once(cluster, "store-0", "--create", "--store-only", "--cluster-id", cluster_id).returncode == 0
    cluster.start_only("store-0")


def restore(cluster, backup):
    before = latest_restore(cluster)
    lose_store(cluster)
    cluster.run("cluster", "restore", backup, "--timeout", "2m")
    eventually(lambda: latest_restore(cluster) not in (0, before), "the controller to use the restored store")


def latest_restore(cluster):
    """A number that changes whenever the store begins a generation. It is 0 during the first."""
    return int(cluster.json("cluster", "show", "--timeout", "2m")["restore"])


def position_file(cluster, host):
    return cluster.dir / host / "data/.store-position"


def await_position_on_disk(cluster, host):
    """Returns once the host could prove, even after a crash, that the store has got as far as it has now."""
    before = position_file(cluster, host).read_bytes()
    eventually(lambda: position_file(cluster, host).read_bytes() != before, f"{host} to keep a newer position")


def start_with_a_write(start_cluster):
    """A cluster of three members, which has confirmed a VM, a change to it, and its write."""
    cluster = start_cluster("--store-members", "3", "--hosts", "1")
    await_serving(cluster, *MEMBERS)
    cluster.run("vm", "create", "db", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    cluster.run("vm", "set", "db", "--group", "kept")
    return cluster


def assert_store_works_and_remembers(cluster):
    """The host and the controller start again, so that only the store can have the VM's record."""
    cluster.managed_write("host-0", "db", 2, 222)
    cluster.crash("host-0")
    cluster.kill("controller-0", signal.SIGTERM)
    cluster.run("up")
    assert [cluster.run("vm", "read", "db", key, "--timeout", "2m").stdout for key in (1, 2)] == ["111\n", "222\n"]
    policy = cluster.json("vm", "show", "db", "--timeout", "2m")["policy"]
    assert (policy["group"], policy["priority"]) == ("kept", 1)


@contextlib.contextmanager
def mounted(directory, *arguments):
    """Skips the test unless it may mount."""
    if subprocess.run(["mount", *map(str, arguments), directory], capture_output=True).returncode != 0:
        pytest.skip("mounting needs root")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
