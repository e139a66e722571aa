"""Whole workloads, through scripts/workload and on real processes."""

import contextlib
import itertools
import os
import random
import signal
import time
from pathlib import Path

import pytest

from support.cluster import eventually
from support.workloads import events_in, finish, needs_root, start_workload, summary_in
from workload import REPOSITORY, schema
from workload.machine import linux

HERE = Path(__file__).parent
SMOKE = REPOSITORY / "workloads/smoke.toml"
pytestmark = pytest.mark.timed


@pytest.fixture
def start(tmp_path):
    """Starts scripts/workload. Its processes can be told by the TMPDIR in their environment."""
    (tmp_path / "tmp").mkdir()
    started = []

    def launch(workload, *flags, out="out"):
        started.append(start_workload(workload, tmp_path / out, *flags, TMPDIR=str(tmp_path / "tmp")))
        return started[-1]

    yield launch
    for runner in started:
        runner.terminate()
        runner.wait()


def processes(tmp_path):
    """Their command lines, by pid."""
    found = {}
    for pid in linux.pids():
        with contextlib.suppress(OSError):
            if f"TMPDIR={tmp_path}/".encode() in Path(f"/proc/{pid}/environ").read_bytes():
                found[pid] = linux.read_proc(pid, "cmdline")
    return found


def is_running(tmp_path, words):
    return any(words in command for command in processes(tmp_path).values())


@needs_root
def test_declared_capacities_go_through_the_api(start, tmp_path):
    settings = ["network={declared=true, rack_uplink_mbit=800}", "hosts.old.link_mbit=400"]
    finish(start(SMOKE, "--set", *settings))
    declared = [event for event in events_in(tmp_path / "out") if event["ev"] == "declared"]
    assert [(event["call"], event["bytes_per_s"]) for event in declared] == [
        ("SetHostBandwidth", 50_000_000),
        ("SetRackBandwidth", 100_000_000),
    ]


def test_smoke_drains_a_host_and_leaves_the_fixed_records(start, tmp_path):
    finish(start(SMOKE))
    summary, events = summary_in(tmp_path / "out"), events_in(tmp_path / "out")
    assert (summary["ok"], summary["completed"], summary["failed"]) == (True, 5, {})
    assert summary["drain_s"] >= summary["floor_s"] == 0.08
    assert summary["sent_over_state"] >= 0.95
    assert [event["t"] for event in events] == sorted(event["t"] for event in events)
    fixed = {"run", "stop", "declare", "loaded", "request", "ack", "switchover", "report", "write", "read", "audit"}
    assert fixed <= {event["ev"] for event in events}
    assert not processes(tmp_path) and not any((tmp_path / "tmp").iterdir())


def test_the_longest_names_and_limits_work(start, tmp_path):
    old, new, vm = (letter * 48 for letter in "onv")
    changes = [
        f"hosts=[{{group='{old}'}}, {{group='{new}'}}]",
        f"vms=[{{group='{vm}', on='{old}', memory_mib=1, client_writes_s=50}}]",
        f"actions=[{{at_s=0.5, drain='{old}'}}]",
    ]
    finish(start(SMOKE, "--set", *changes, "pause_budget_ms=1e9", "deadline_s=1e9"))
    assert [event["host"] for event in events_in(tmp_path / "out") if event["ev"] == "audit"] == [f"{new}-0"]


def test_a_vm_that_a_drain_restarts_is_recorded_as_shut_down_before_it_runs_again(start, tmp_path):
    stuck = "when_stuck='restart', expect='abort', reasons=['pause_budget'], devices=[{resume_ms=350}]"
    finish(start(SMOKE, "--set", f"vms=[{{group='vm', on='old', {stuck}}}]"))
    told = [
        (each["ev"], each["host"][:3]) for each in events_in(tmp_path / "out") if each["ev"] in ("run", "shut_down")
    ]
    assert told == [("run", "old"), ("shut_down", "old"), ("run", "new")]


def test_an_unmet_expectation_exits_1(start, tmp_path):
    assert start(SMOKE, "--set", "vms.plain.expect=abort", "tls=false").wait() == 1
    (violation,) = summary_in(tmp_path / "out")["violations"]
    assert "plain-0 completed" in violation


def test_an_invalid_file_exits_2_naming_the_key(start):
    runner = start(SMOKE, "--set", "vms.0.zero_fraction=2")
    assert "vms.0.zero_fraction" in runner.communicate()[1]
    assert runner.returncode == 2


@needs_root
def test_stale_answers_are_ignored_and_a_spoiled_pause_is_undone(start, tmp_path):
    finish(start(REPOSITORY / "workloads/ack-race.toml"))
    summary = summary_in(tmp_path / "out")
    assert summary["stale_acks"] >= 100
    assert summary["pauses_undone"] >= 1


@needs_root
@pytest.mark.under_faults
def test_every_promise_holds_under_every_kind_of_fault(start, tmp_path):
    finish(start(HERE / "every-fault.toml"))
    summary, events = summary_in(tmp_path / "out"), events_in(tmp_path / "out")
    faults = [event for event in events if event["ev"] == "fault"]
    assert len({fault["kind"] for fault in faults}) == 14
    assert summary["faults_missed"] == 0
    assert sum(event["ev"] == "heal" for event in events) == len(faults)
    assert all(fault["phase"] == fault["aimed_at"] for fault in faults if fault["aimed_at"] not in ("any", "precopy"))


@needs_root
@pytest.mark.under_faults
def test_every_promise_holds_in_every_cell_of_the_table_of_fault_by_phase(start, tmp_path):
    kinds = ("kill", "pause", "corrupt", "hang_device", *schema.NETWORK_FAULTS, *schema.CRASHES)
    cells = list(itertools.product(schema.PHASES, ("source", "destination"), kinds))
    faults = ", ".join(
        f"{{kind='{kind}', target='{target}', phase='{phase}', at_s={0.3 * number}, for_s=1, age_s=2}}"
        for number, (phase, target, kind) in enumerate(cells)
    )
    changes = ["hosts.b.count=20", "actions=[{migrate='vm', per_hour=25000, for_s=45}]", f"faults=[{faults}]"]
    finish(start(HERE / "every-fault.toml", "--set", *changes))
    events = events_in(tmp_path / "out")
    struck = {(each["aimed_at"], each["target"], each["kind"]) for each in events if each["ev"] == "fault"}
    assert struck == set(cells)


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL], ids=["Ctrl-C", "SIGKILL"])
@pytest.mark.parametrize("kind", ["pause", pytest.param("power_loss", marks=needs_root)])
def test_an_interrupted_run_leaves_nothing_behind(start, tmp_path, kind, how):
    runner = start(SMOKE, "--set", "actions.0.at_s=25", f"faults=[{{kind='{kind}', for_s=20}}]")
    eventually(lambda: runner.poll() or is_running(tmp_path, "baton-device"), "a device to start", within_s=90)
    if runner.poll():
        finish(runner)
    time.sleep(1)
    os.killpg(runner.pid, how)
    runner.wait()

    def remains():
        loop_images = (path.read_text() for path in Path("/sys/block").glob("*/loop/backing_file"))
        return processes(tmp_path) or any((tmp_path / "tmp").iterdir()) or str(tmp_path) in "".join(loop_images)

    eventually(lambda: not remains(), "all of the run to be gone", within_s=30)
    assert str(tmp_path) not in Path("/proc/mounts").read_text()


def test_a_split_workload_survives_a_share_being_killed(start, tmp_path):
    network = f"127.{random.randrange(128, 255)}.{random.randrange(256)}"
    machines = ",".join(f"{network}.{number + 1}" for number in range(5))
    changes = ["--set", "actions.0.at_s=4", "limit_s=90", "deadline_s=60"]

    def share(number):
        flags = ["--machines", machines, "--certs", tmp_path / "certs", "--data", tmp_path / f"disk{number}"]
        flags += ["--storage", tmp_path / "storage"]
        return start(SMOKE, *changes, *flags, "--share", str(number), out=f"share{number}")

    finish(start(SMOKE, "--make-certs", out="certs"))
    shares = [share(number) for number in range(5)]
    old_0 = tmp_path / "share2/events.jsonl"
    eventually(lambda: old_0.exists() and old_0.read_text().count('"confirmed":true') > 50, "writes", within_s=90)
    shares[2].kill()
    eventually(lambda: not is_running(tmp_path, "\0old-0\0"), "old-0 to be gone", within_s=90)
    shares[2] = share(2)
    finish(shares[0])
    for number in range(1, 5):
        os.kill(int((tmp_path / f"share{number}/pid").read_text()), signal.SIGUSR1)
    for hosts_only in shares[2:]:
        finish(hosts_only)
    finish(start(SMOKE, *changes, "--merge", *(tmp_path / f"share{number}" for number in range(5))))
    summary, events = summary_in(tmp_path / "out"), events_in(tmp_path / "out")
    assert (summary["completed"], summary["faults"]) == (5, 1)
    assert any(event["ev"] == "run" and event["from"] in ("checkpoint", "replay") for event in events)
