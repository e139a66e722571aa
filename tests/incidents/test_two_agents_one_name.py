"""An agent takes over a host only once the processes of the host's last run are known to be gone."""

import contextlib
import os
import shutil
import signal
import subprocess
import urllib.request

import pytest
from support.cluster import PATIENCE_S, SMALL, eventually
from support.machines import describe_machine, move_to_machine
from support.rogue_host import RogueHost
from support.store import restore


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
# Runs a program where it shares no lock with the processes outside.
ISOLATED = ("unshare", "--fork", "--map-root-user", "--time")
# As on another kernel, no lock of this one shows.
ELSEWHERE = (*ISOLATED, "--mount", "sh", "-c", 'mount --bind /dev/null /proc/locks && exec "$@"', "sh")


def create_db(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)


def db_remembers(cluster):
    return cluster.run("vm", "read", "db", 1, "--timeout", "2m").stdout == "111\n"


def host(cluster):
    return cluster.json("host", "show", "host-0")


def refusal(cluster, words):
    return eventually(lambda: words in (why := host(cluster).get("refused_agent", "")) and why, f"'{words}'")


def wipe(*directories):
    for directory in directories:
        shutil.rmtree(directory)
        directory.mkdir()


@contextlib.contextmanager
def agent(cluster, name, flags=None, prefix=()):
    """Runs host-0's command, with other values for some flags. Its processes count as those of `name`."""
    command = cluster.program("host-0")["command"]
    for flag, value in (flags or {}).items():
        if flag in command:
            command[command.index(flag) + 1] = value
        else:
            command += [flag, value]
    (cluster.dir / name).mkdir(exist_ok=True)
    with open(cluster.dir / name / "log", "a") as log:
        process = subprocess.Popen([*prefix, *command], cwd=cluster.dir / name, stdout=log, stderr=log)
    try:
        yield
    finally:
        cluster.crash(name)
        process.wait()


def clone(cluster, machine=None, prefix=()):
    """With host-0's name and certificate, and a copy of its disk."""
    shutil.copytree(cluster.dir / "host-0/data", cluster.dir / "clone/data")
    flags = {"--run-dir": cluster.dir / "clone/run", "--data-dir": cluster.dir / "clone/data"}
    flags |= {
        flag: cluster.flag("host-0", flag).replace("127.0.0.1", "127.0.0.2") for flag in ("--listen", "--metrics")
    }
    if machine:
        flags["--machine-root"] = describe_machine(cluster.dir / "other-machine", **machine)
    return agent(cluster, "clone", flags, prefix)


def test_a_second_agent_on_the_machine_starts_nothing_and_is_reported(cluster):
    create_db(cluster)
    run, processes = host(cluster)["run"], cluster.vm_processes()
    with clone(cluster):
        eventually(lambda: cluster.vm_processes("clone") or host(cluster).get("refused_agent"), "the clone to call")
        assert cluster.vm_processes() == processes
        assert "127.0.0.2" in refusal(cluster, "--run-dir")
        assert "up,agent_refused" in cluster.run("host", "list").stdout
        eventually(lambda: "agent_refused" in (cluster.dir / "clone/log").read_text(), "the clone to say why")
        page = f"http://{cluster.flag('controller-0', '--metrics')}/metrics"
        eventually(lambda: b"baton_agents_refused 1" in urllib.request.urlopen(page, timeout=PATIENCE_S).read(), "it")
        cluster.run("vm", "write", "db", 2, 222)
        assert host(cluster)["run"] == run

        # The VM outlives its agent, and goes on keeping the clone out but not the agent's successor.
        cluster.kill("host-0")
        eventually(lambda: host(cluster)["state"] == "UNREACHABLE", "the agent to be missed")
        assert host(cluster)["run"] == run
        cluster.run("up")
        cluster.run("vm", "write", "db", 3, 333)
        assert cluster.vm_processes() == processes
    eventually(lambda: not host(cluster)["refused_agent"], "the report to lapse")


@pytest.mark.parametrize(
    "machine",
    [{"uuid": "b", "mac": "00:1b"}, {"uuid": "a", "mac": "00:1b"}, {}],
    ids=["another machine", "a board with the same UUID", "no identifiers"],
)
def test_another_machine_takes_over_only_after_a_fence(start_cluster, machine):
    cluster = start_cluster("--hosts", "1")
    move_to_machine(cluster, boot="1", uuid="a", mac="00:1a")
    create_db(cluster)
    run = host(cluster)["run"]
    with clone(cluster, machine | {"boot": "2"}):
        refusal(cluster, f"baton host fence --run {run}")
        cluster.crash("host-0")
        eventually(lambda: host(cluster)["state"] == "UNREACHABLE", "the host to be missed")
        assert not cluster.vm_processes() and host(cluster)["run"] == run

        cluster.run("host", "fence", "host-0", "--powered-off", "--run", run)
        eventually(lambda: cluster.json("vm", "show", "db")["state"] == "RUNNING", "the VM to resume")
        assert cluster.vm_processes() == cluster.vm_processes("clone") != set()


def test_a_host_that_was_fenced_alive_and_replaced_stops_its_copies_when_it_wakes(start_cluster):
    cluster = start_cluster("--hosts", "1")
    create_db(cluster)
    with clone(cluster, {"boot": "2", "uuid": "b"}):
        refusal(cluster, "baton host fence")
        with cluster.paused("host-0"):
            eventually(lambda: host(cluster)["state"] == "UNREACHABLE", "the host to be missed")
            cluster.fence("host-0")
            eventually(lambda: cluster.vm_processes("clone"), "the VM to resume")
        eventually(lambda: not cluster.processes("host-0"), "the old copy to be stopped", 30)


def test_a_record_from_an_earlier_boot_does_not_excuse_processes_of_this_one(cluster):
    move_to_machine(cluster, boot="1", uuid="a")
    create_db(cluster)
    cluster.kill("host-0")
    with clone(cluster, {"boot": "2", "uuid": "a"}):
        refusal(cluster, "--run-dir")
        assert not cluster.vm_processes("clone")


@needs_root
def test_an_agent_that_cannot_see_the_locks_does_not_take_them_to_be_free(cluster):
    create_db(cluster)
    cluster.kill("host-0")
    with clone(cluster, prefix=ISOLATED):
        refusal(cluster, "cannot see the last run's locks")
        assert not cluster.vm_processes("clone")


@needs_root
def test_an_exact_copy_of_a_machine_does_not_displace_an_agent_that_is_connected(cluster):
    move_to_machine(cluster, boot="1", uuid="a")
    create_db(cluster)
    with clone(cluster, {"boot": "2", "uuid": "a"}, ELSEWHERE):
        refusal(cluster, "still connected")
        assert not cluster.vm_processes("clone")


@pytest.mark.parametrize("identifiers", [{"uuid": "a"}, {"mac": "00:1a"}], ids=["firmware UUID", "network card"])
def test_a_reboot_with_an_empty_disk_recovers_unattended(cluster, identifiers):
    root = move_to_machine(cluster, boot="1", **identifiers)
    create_db(cluster)
    cluster.crash("host-0")
    wipe(cluster.dir / "host-0/run", cluster.dir / "host-0/data")
    describe_machine(root, boot="2", **identifiers)
    cluster.run("up")
    assert db_remembers(cluster) and cluster.host_of("db") == "host-0"


def test_a_vm_that_has_lost_its_run_directory_is_not_started_again_until_it_ends(cluster):
    create_db(cluster)
    [process] = cluster.vm_processes()
    cluster.restart("host-0")  # So that an agent before the last one started the VM.
    cluster.kill("host-0")
    wipe(cluster.dir / "host-0/run")
    with agent(cluster, "host-0"):
        eventually(lambda: len(cluster.vm_processes()) > 1 or host(cluster).get("refused_agent"), "the agent to call")
        eventually(lambda: cluster.json("vm", "show", "db")["state"] == "UNKNOWN", "the VM to be in doubt", 30)
        assert cluster.vm_processes() == {process}

        os.kill(process, signal.SIGKILL)
        assert db_remembers(cluster)


def test_a_vm_that_was_adopted_into_a_new_store_is_not_started_again_without_its_run_directory(cluster):
    create_db(cluster)
    processes = cluster.vm_processes()
    for name in ("store-0", "controller-0", "host-0"):
        cluster.kill(name, signal.SIGTERM)
    wipe(cluster.dir / "store-0/data")
    cluster.run("up")
    eventually(lambda: cluster.run("vm", "adopt", "db", "--on", "host-0", status=None).returncode == 0, "the adoption")
    cluster.kill("host-0")
    wipe(cluster.dir / "host-0/run")
    with agent(cluster, "host-0"):
        eventually(lambda: cluster.vm_processes() != processes or host(cluster).get("refused_agent"), "its call")
        assert cluster.vm_processes() == processes


def test_a_lock_id_that_the_store_has_lost_hides_no_vm(cluster, tmp_path):
    cluster.run("cluster", "backup", tmp_path / "backup")
    for name in ("store-0", "controller-0", "host-0"):
        cluster.kill(name, signal.SIGTERM)
    wipe(*(cluster.dir / each for each in ("store-0/data", "host-0/run", "host-0/data")))
    cluster.run("up")
    create_db(cluster)
    processes = cluster.vm_processes()
    cluster.kill("host-0", signal.SIGTERM)
    restore(cluster, tmp_path / "backup")
    with agent(cluster, "elsewhere", {"--run-dir": cluster.dir / "elsewhere/run"}):
        refusal(cluster, "does not lead to")
    cluster.run("up")
    eventually(lambda: cluster.run("vm", "adopt", "db", "--on", "host-0", status=None).returncode == 0, "the adoption")
    assert db_remembers(cluster) and cluster.vm_processes() == processes


def test_an_agent_that_is_given_another_hosts_run_directory_does_not_take_its_vms(cluster):
    cluster.run("vm", "create", "db", "--on", "host-1", *SMALL)
    run, processes = host(cluster)["run"], cluster.vm_processes()
    for name in ("host-0", "host-1"):
        cluster.kill(name)
    with agent(cluster, "mistaken", {"--run-dir": cluster.flag("host-1", "--run-dir")}):
        eventually(lambda: host(cluster)["run"] != run or host(cluster).get("refused_agent"), "its call")
        assert "VMs of another host" in host(cluster)["refused_agent"]
        assert [vm["host"] for vm in cluster.json("vm", "list")] == ["host-1"]
    cluster.run("up")
    cluster.run("vm", "write", "db", 1, 111)
    assert cluster.vm_processes() == processes


@pytest.mark.parametrize(
    "version, advice", [("0.2.0", "older than version 0.3"), ("99.0.0", "upgrade the controllers")]
)
def test_an_agent_that_is_too_old_or_too_new_is_told_so(cluster, version, advice):
    with RogueHost(cluster, "host-0", answers_challenges=False, version=version) as stranger:
        assert not stranger.welcome and advice in stranger.refusal
    eventually(lambda: advice in (cluster.dir / "controller-0/log").read_text(), "the controller to log it")


def test_an_agent_that_brings_no_evidence_is_refused(cluster):
    create_db(cluster)
    run = host(cluster)["run"]
    with RogueHost(cluster, "host-0", answers_challenges=False) as stranger:
        assert not stranger.welcome
        refusal(cluster, "cannot tell")
        cluster.run("vm", "write", "db", 2, 222)
        assert host(cluster)["run"] == run


@needs_root
@pytest.mark.parametrize("namespaces", [("--mount", "--pid", "--mount-proc", "--ipc"), ("--map-root-user",)])
def test_an_agent_in_a_container_sees_the_machines_vms_and_their_end(cluster, namespaces):
    create_db(cluster)
    cluster.kill("host-0")
    with agent(cluster, "container", {"--run-dir": cluster.dir / "container/run"}, ("unshare", "--fork", *namespaces)):
        refusal(cluster, "--run-dir")
        assert not cluster.vm_processes("container")
        cluster.crash("host-0")
        eventually(lambda: cluster.vm_processes("container"), "the VM to resume")
