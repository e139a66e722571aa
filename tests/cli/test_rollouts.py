"""`baton rollout`, against a real cluster."""

import collections
import signal
from pathlib import Path

import pytest
from support.cluster import PROGRAMS, SMALL, eventually

# Notes each host that is safe to reboot and holds no VM. While $HANG exists it hangs instead, in a child of the shell.
PATCH = """
set -e
test "$1" = "$BATON_HOST"
"$BATON" host safe-to-reboot "$BATON_HOST"
test "$("$BATON" --json vm list --host "$BATON_HOST")" = "[]"
if test -e "$HANG" && test "$(wc -l < "$LOG")" -ge "$(cat "$HANG")"; then
    sleep 600 &
    echo $! >> "$HUNG"
    wait
fi
echo "$BATON_HOST" >> "$LOG"
"""


def patch_settings(cluster, folder, hang_after):
    files = {name: folder / name for name in ("LOG", "HANG", "HUNG")}
    for file in files.values():
        file.touch()
    files["HANG"].write_text(str(hang_after))
    settings = files | {"BATON": PROGRAMS / "baton", "BATON_DIR": cluster.dir}
    return {name: str(value) for name, value in settings.items()}


def runs(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"sleep")
    except OSError:
        return False


def test_a_nearly_full_fleet_is_maintained_though_the_command_is_killed_half_way(start_cluster, tmp_path):
    cluster = start_cluster("--hosts", 8, "--slots", 6)
    hosts = [f"host-{number}" for number in range(8)]
    for host in hosts:
        cluster.run("vm", "create", f"of-{host}", "--count", 5, "--on", host, *SMALL)
    settings = patch_settings(cluster, tmp_path, hang_after=4)
    command = ("rollout", "start", "kernel", "--all", "--max-hosts", "2", "--pause-budget", "10s")
    assert "8 hosts with 40 VMs" in cluster.run(*command, "--dry-run").stdout
    command += ("--lease-time", "10s", "--exec", PATCH)

    with cluster.background(*command, **settings):
        [hung] = eventually(lambda: (tmp_path / "HUNG").read_text().split(), "the fifth host's command to hang")
    eventually(lambda: not runs(hung), "the killed worker's command to end")
    assert "4 of 8 hosts done, 1 ready" in cluster.run("rollout", "show", "kernel").stdout
    (tmp_path / "HANG").unlink()
    assert cluster.run(*command, env=settings).stdout.endswith("is finished: 8 of 8 hosts done.\n")

    assert sorted((tmp_path / "LOG").read_text().split()) == hosts
    assert not any(host["cordoned"] for host in cluster.json("host", "list"))
    assert [state for state, _ in cluster.listing().values()] == ["RUNNING"] * 40
    moves = collections.Counter(each["vm"] for each in cluster.json("migration", "list", "--state", "completed"))
    # Only the first host's VMs have no maintained host to go to.
    assert collections.Counter(moves.values()) == {1: 35, 2: 5}


def test_the_command_of_a_frozen_worker_has_ended_when_another_gets_its_host(cluster, tmp_path):
    command = ("rollout", "start", "kernel", "host-0", "--lease-time", "10s", "--exec", PATCH)
    with cluster.background(*command, **patch_settings(cluster, tmp_path, hang_after=0)) as worker:
        [hung] = eventually(lambda: (tmp_path / "HUNG").read_text().split(), "the command to hang")
        worker.send_signal(signal.SIGSTOP)
        host, lease = eventually(lambda: cluster.run("rollout", "next", "kernel", status=None).stdout.split(), "a host")
        assert not runs(hung)
        worker.send_signal(signal.SIGCONT)
        cluster.run("rollout", "done", "kernel", host, "--lease", lease)
        assert worker.wait() == 0
    cluster.run("rollout", "next", "kernel", status=4)


def test_a_command_that_fails_halts_the_rollout(cluster):
    said = cluster.run("rollout", "start", "kernel", "--all", "--exec", "exit 3", status=1).stdout
    assert "is halted" in said and "host-0 has failed: the command exited with status 3." in said
    assert [host["name"] for host in cluster.json("rollout", "hosts", "kernel", "--state", "failed")] == ["host-0"]
    cluster.run("rollout", "resume", "kernel")
    cluster.run("rollout", "done", "kernel", "host-0")
    assert cluster.json("rollout", "work", "kernel", "--exec", "echo patched")["state"] == "FINISHED"
    assert [each["name"] for each in cluster.json("rollout", "list")] == ["kernel"]
    assert "cannot be kept" in cluster.run("rollout", "start", "bios", "--all", "--reserve", "90%", status=4).stderr


def test_a_canary_that_hangs_is_killed_at_its_time_limit_and_tried_again_in_a_wider_rollout(cluster, tmp_path):
    settings = patch_settings(cluster, tmp_path, hang_after=0)
    command = ("rollout", "start", "kernel", "--all", "--exec-time-limit", "1s", "--cap", "8Gbit/s", "--exec", PATCH)
    said = cluster.run(*command, env=settings, status=1).stdout
    assert "host-0 has failed: the command was killed at its time limit of 1" in said
    assert not any(runs(pid) for pid in (tmp_path / "HUNG").read_text().split())

    (tmp_path / "HANG").unlink()
    said = cluster.run("rollout", "set", "kernel", "--max-hosts", 2, "--exec-time-limit", 0).stdout
    assert "2 hosts at once, capped at 8 Gbit/s, halts" in said
    assert "to be tried again" in cluster.run("rollout", "retry", "kernel", "host-0").stdout
    cluster.run("rollout", "resume", "kernel")
    assert "is finished" in cluster.run(*command, env=settings).stdout
    assert "host-0" in (tmp_path / "LOG").read_text().split()


@pytest.mark.parametrize("first, then", [("1h", "1s"), ("0", "1s")])
def test_a_lower_time_limit_kills_no_command_that_is_under_way(cluster, tmp_path, first, then):
    began, lowered = tmp_path / "began", tmp_path / "lowered"
    cluster.run("rollout", "start", "kernel", "host-0")
    cluster.run("rollout", "set", "kernel", "--exec-time-limit", first)
    # The lease is renewed every 2 s.
    command = f"touch {began}; until test -e {lowered}; do sleep 0.1; done; sleep 4"
    with cluster.background("rollout", "work", "kernel", "--lease-time", "8s", "--exec", command) as worker:
        eventually(began.exists, "the command to begin")
        cluster.run("rollout", "set", "kernel", "--exec-time-limit", then)
        lowered.touch()
        assert worker.wait() == 0


def test_only_a_report_lifts_the_cordon_of_a_host_that_a_worker_has_had(cluster):
    cluster.run("rollout", "start", "kernel", "host-0", "host-1", "--max-hosts", 2)
    host, lease = eventually(lambda: cluster.run("rollout", "next", "kernel", status=None).stdout.split(), "a host")
    for verb in ("uncordon", "undrain"):
        refusal = cluster.run("host", verb, host, "--owner", "rollout:kernel", status=4).stderr
        assert f"baton rollout done kernel {host}" in refusal
    cluster.run("vm", "create", "early", "--on", host, *SMALL, status=4)

    [untaken] = {"host-0", "host-1"} - {host}
    cluster.run("host", "uncordon", untaken, "--owner", "rollout:kernel")
    assert not cluster.json("host", "show", untaken)["cordoned"]
    cluster.run("rollout", "done", "kernel", host, "--lease", lease)
    cluster.run("vm", "create", "late", "--on", host, *SMALL)


@pytest.mark.parametrize("limits", [("--max-hosts", 1), ("--max-hosts", 2, "--max-per-rack", 1)])
def test_a_host_that_is_reported_done_but_is_not_back_still_counts_as_out(cluster, limits):
    cluster.run("rollout", "start", "kernel", "--all", *limits)
    host, lease = eventually(lambda: cluster.run("rollout", "next", "kernel", status=None).stdout.split(), "a host")
    cluster.crash(host)
    cluster.await_state("host", host, "UNREACHABLE")
    cluster.run("rollout", "done", "kernel", host, "--lease", lease)

    said = cluster.run("rollout", "work", "kernel", "--exec", "true", status=1).stdout
    assert "2 pending" in said and f"It waits for {host}" in said
    cluster.start(host)
    cluster.run("rollout", "work", "kernel", "--exec", "true")


def test_it_says_that_it_waits_for_room_only_if_its_reserve_is_in_the_way(cluster):
    assert "waits for room" not in cluster.run("rollout", "start", "kernel", "--all", "--reserve", "50%").stdout
    host, lease = eventually(lambda: cluster.run("rollout", "next", "kernel", status=None).stdout.split(), "a host")
    cluster.run("host", "cordon", host, "--reason", "a bad fan")
    cluster.run("rollout", "done", "kernel", host, "--lease", lease)
    assert "room: 50% must stay free" in cluster.run("rollout", "show", "kernel").stdout


def test_the_reserve_for_restarts_is_written_as_a_rollouts_is(cluster):
    cluster.run("fencing", "set", "--reserve", "5%")
    assert cluster.json("fencing", "show")["policy"]["reserve_percent"] == 5
