"""A host goes back into service only once all that its rollout's command started has ended."""

import contextlib
import functools
import os
import select
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from support.api import Api
from support.cluster import PROGRAMS, SMALL, environment, eventually
from support.store import position_file, restore
from workload.messages import pb

# Each runs $CHILD outside the shell's process group.
ESCAPES = {
    "timeout": 'timeout 10m sh -c "$CHILD"; true',
    "setsid": 'setsid --wait sh -c "$CHILD"; true',
    "job control": """bash -c 'set -m; sh -c "$CHILD" & wait'""",
    "double fork": '(setsid sh -c "$CHILD" &); sleep 600',
}


def exists(pid):
    return Path(f"/proc/{pid}").exists()


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


@pytest.fixture
def work(cluster, tmp_path):
    """Starts a worker for host-0. Returns it, with the ids of the command's shell and of its $CHILD."""
    workers = []

    def start(command, lease="10m", wrapper=()):
        child = f'trap "" HUP INT TERM; echo $SHELL_ID $$ > {tmp_path}/ids; exec sleep 600'
        flags = ("--lease-time", lease, "--exec", f"export SHELL_ID=$$; {command}")
        words = [*wrapper, PROGRAMS / "baton", "--dir", cluster.dir, "rollout", "start", "kernel", "host-0", *flags]
        (tmp_path / "ids").touch()
        workers.append(subprocess.Popen(words, env=environment(CHILD=child), start_new_session=True))
        return workers[-1], *map(int, eventually(lambda: (tmp_path / "ids").read_text().split(), "the command to run"))

    yield start
    for worker in workers:
        worker.kill()
        worker.wait()


@pytest.mark.parametrize("escape", ESCAPES)
def test_nothing_outlives_a_worker_whose_group_is_killed(work, escape):
    worker, _, child = work(ESCAPES[escape])
    os.killpg(worker.pid, signal.SIGKILL)
    eventually(lambda: not exists(child), "the command's child to end")


def test_nothing_of_a_stopped_workers_is_left_when_another_gets_the_host(cluster, work):
    worker, _, child = work(ESCAPES["double fork"], lease="16s")
    os.killpg(worker.pid, signal.SIGSTOP)
    eventually(lambda: cluster.run("rollout", "next", "kernel", status=None).stdout, "the host to be given out again")
    assert not exists(child)


def test_nothing_outlives_a_lease_that_cannot_be_renewed(cluster, work):
    worker, _, child = work(ESCAPES["timeout"], lease="10s")
    cluster.kill("controller-0")
    eventually(lambda: not exists(child), "the command's child to end")
    assert worker.poll() is None


def test_what_a_command_leaves_behind_has_ended_when_its_host_is_done(work, tmp_path):
    worker, _, child = work(f'(setsid sh -c "$CHILD" &); until test -s {tmp_path}/ids; do sleep 0.1; done')
    assert worker.wait() == 0 and not exists(child)


@pytest.mark.parametrize("levels_up", [1, 2])
def test_either_watchdog_may_be_killed_with_the_worker(work, levels_up):
    worker, victim, child = work(ESCAPES["setsid"])
    for _ in range(levels_up):
        victim = parent_of(victim)
        assert victim != worker.pid
    os.kill(victim, signal.SIGKILL)
    worker.kill()
    eventually(lambda: not exists(child), "the command's child to end")


def kill_with_both_watchdogs(worker, shell):
    victims = (worker.pid, parent_of(parent_of(shell)), parent_of(shell))
    # From the top, so that none sees another go.
    for victim in victims:
        os.kill(victim, signal.SIGSTOP)
        eventually(lambda pid=victim: "(stopped)" in Path(f"/proc/{pid}/status").read_text(), "a process to stop")
    for victim in reversed(victims):
        os.kill(victim, signal.SIGKILL)


@pytest.mark.skipif(os.geteuid() != 0, reason="another user's worker holds its host")
@pytest.mark.parametrize("escape", ESCAPES)
def test_a_process_outside_the_shells_group_does_not_outlive_both_watchdogs(cluster, work, escape):
    worker, shell, child = work(ESCAPES[escape], lease="16s")
    with open(os.pidfd_open(child)) as exited:
        kill_with_both_watchdogs(worker, shell)
        try:
            eventually(lambda: cluster.run("rollout", "next", "kernel", status=None).stdout, "the host to be given out")
            assert select.select([exited], [], [], 0)[0]
        finally:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(exited.fileno(), signal.SIGKILL)


def test_a_command_may_start_more_sessions_than_its_watchdog_has_descriptors(work):
    command = 'for _ in $(seq 300); do setsid --wait true || exit; done; setsid --wait sh -c "$CHILD"'
    worker, _, child = work(command, wrapper=("prlimit", "--nofile=128"))
    worker.kill()
    eventually(lambda: not exists(child), "the command's child to end")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process as another user")
def test_a_dead_workers_host_is_held_until_its_command_of_another_user_has_ended(cluster, work, tmp_path):
    as_another = "setpriv --reuid 65533 sh -c 'echo $SHELL_ID $$; exec sleep 600'"
    worker, _, child = work(f"{as_another} > {tmp_path}/ids; true", "8s", ("setpriv", "--bounding-set=-kill"))
    try:
        worker.kill()
        shown = ("rollout", "show", "kernel")
        eventually(lambda: "lease ends in" not in cluster.run(*shown).stdout, "the lease to end")
        cluster.run("rollout", "next", "kernel", status=1)
        cluster.run("rollout", "done", "kernel", "host-0", status=4)
    finally:
        os.kill(child, signal.SIGKILL)
    eventually(lambda: cluster.run("rollout", "next", "kernel", status=None).stdout, "the host to be given out again")


def test_a_command_that_reads_the_terminal_fails_even_under_timeout(cluster):
    command = "timeout 10m sh -c 'read password < /dev/tty'; exit $?"
    words = [PROGRAMS / "baton", "--dir", cluster.dir, "rollout", "start", "kernel", "host-0", "--exec", command]
    ours, theirs = os.openpty()
    worker = subprocess.Popen(["setsid", "--ctty", *words], stdin=theirs, env=environment())
    try:
        eventually(lambda: worker.poll() is not None, "the worker to end")
    finally:
        worker.kill()
        os.close(ours)
        os.close(theirs)
    assert [host["state"] for host in cluster.json("rollout", "hosts", "kernel")] == ["FAILED"]


def test_a_worker_says_that_a_host_is_away_and_gives_up(cluster):
    cluster.run("rollout", "start", "kernel", "host-0")
    take_host(cluster)
    cluster.crash("host-0")
    cluster.await_state("host", "host-0", "UNREACHABLE")
    cluster.run("rollout", "release", "kernel", "host-0", status=4)
    cluster.run("rollout", "release", "kernel", "host-0", "--force")
    worker = cluster.run("rollout", "work", "kernel", "--lease-time", "1s", "--exec", "true", status=1)
    assert "waiting for host-0 to return" in worker.stderr


class RefusingController(grpc.GenericRpcHandler):
    """Gives out one host, and refuses to give another, as when the store has become full."""

    def __init__(self):
        self.takes, self.reports = 0, []

    def service(self, call):
        return grpc.unary_unary_rpc_method_handler(functools.partial(self.answer, call.method.rpartition("/")[2]))

    def answer(self, method, request, context):
        if method == "ReportRolloutHost":
            self.reports.append(pb.ReportRolloutHostRequest.FromString(request).state)
        if method != "TakeRolloutHost":
            return b""
        self.takes += 1
        if self.takes > 1:
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "the store is full")
        return pb.TakeRolloutHostResponse(host="host-0", lease="1").SerializeToString()


def test_a_worker_that_is_refused_a_host_first_finishes_those_that_it_has(tmp_path):
    controller = RefusingController()
    server = grpc.server(ThreadPoolExecutor(1), [controller])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    command = f"until test -e {tmp_path}/patched; do sleep 0.1; done"
    words = [PROGRAMS / "baton", "--controllers", address, "--insecure", "rollout", "work", "kernel", "--exec", command]
    worker = subprocess.Popen(words, env=environment())
    try:
        eventually(lambda: controller.takes > 2 or worker.poll() is not None, "the worker to have been refused")
        (tmp_path / "patched").touch()
        assert (worker.wait(), controller.reports) == (4, [pb.RolloutHost.DONE])
    finally:
        worker.kill()
        server.stop(0)


def cordons_on(cluster, host):
    return cluster.await_state("host", host, "UP").get("cordons", [])


def take_host(cluster):
    take = ("rollout", "next", "kernel")
    host, lease = eventually(lambda: cluster.run(*take, status=None).stdout.split(), "a host to be ready")
    eventually(lambda: lease.encode() in position_file(cluster, host).read_bytes(), "the host to hear of its lease")
    return host, lease


@pytest.mark.parametrize("hosts_done_since", [0, 1])
def test_a_host_brings_its_lease_back_after_a_restore(cluster, tmp_path, hosts_done_since):
    cluster.run("rollout", "start", "kernel", "--all")
    eventually(lambda: cluster.json("rollout", "hosts", "kernel", "--state", "ready"), "a host to be ready")
    cluster.run("cluster", "backup", tmp_path / "backup")
    for _ in range(hosts_done_since):
        host, lease = take_host(cluster)
        cluster.run("rollout", "done", "kernel", host, "--lease", lease)
    host, lease = take_host(cluster)
    # The store is lost in the middle of the host's reboot.
    cluster.crash(host)
    restore(cluster, tmp_path / "backup")
    cluster.start(host)

    assert len(cordons_on(cluster, host)) == 1
    cluster.run("rollout", "resume", "kernel")
    cluster.run("rollout", "next", "kernel", status=1)
    assert "holds host" in cluster.run("rollout", "done", "kernel", host, status=4).stderr
    cluster.run("vm", "create", "web", "--on", host, "--name-is-new", *SMALL, status=4)
    cluster.run("rollout", "done", "kernel", host, "--lease", lease)
    assert cluster.json("rollout", "work", "kernel", "--exec", "true")["state"] == "FINISHED"
    assert not any(each["cordoned"] for each in cluster.json("host", "list"))


def test_the_end_of_work_is_not_refused_while_its_host_may_bring_the_lease_back(cluster, tmp_path):
    cluster.run("rollout", "start", "kernel", "host-2")
    cluster.run("cluster", "backup", tmp_path / "backup")
    host, lease = take_host(cluster)
    cluster.crash(host)
    restore(cluster, tmp_path / "backup")
    cluster.await_state("host", "host-0", "UP")
    ended = dict(rollout="kernel", host=host, lease=lease, work=pb.WORK_HAS_ENDED)
    assert Api(cluster).refusal("RenewRolloutLease", **ended)[0] == "UNAVAILABLE"
    cluster.start(host)
    cluster.await_state("host", host, "UP")

    def is_accepted():
        with contextlib.suppress(grpc.RpcError):
            return Api(cluster).RenewRolloutLease(**ended).name == host

    eventually(is_accepted, "a repeat to be accepted")


def test_a_host_of_a_rollout_that_the_backup_lacks_stays_cordoned_until_an_operator_says(cluster, tmp_path):
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("rollout", "start", "kernel", "--all")
    host, _ = take_host(cluster)
    for _ in range(2):
        restore(cluster, tmp_path / "backup")
        [cordon] = cordons_on(cluster, host)
        assert cordon["owner"] == "rollout:kernel" and "restored" in cordon["reason"]
    assert [each["spec"]["name"] for each in cluster.json("host", "list") if each["cordoned"]] == [host]
    cluster.run("host", "uncordon", host, "--owner", "rollout:kernel")
    cluster.restart(host)
    assert not cordons_on(cluster, host)
