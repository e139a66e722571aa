"""What holds for a rollout or a drain in one cluster, in a zone. Each of these once did not."""

import pytest
from support import store
from support.cluster import SMALL, eventually

# It lasts until the test ends it, and fails if the test says so.
PATCH = """
touch "$WORK/began-$1"
until test -e "$WORK/end-$1"; do sleep 0.05; done
failure=$(cat "$WORK/end-$1")
rm "$WORK/began-$1" "$WORK/end-$1"
test -z "$failure"
"""


def running(folder):
    return sorted(file.name.removeprefix("began-") for file in folder.glob("began-*"))


def end(folder, host, failure=""):
    eventually(lambda: host in running(folder), f"the command of {host}")
    (folder / "draft").write_text(failure)
    (folder / "draft").rename(folder / f"end-{host}")
    eventually(lambda: not (folder / f"end-{host}").exists(), "it to end")


def parts(zone):
    return zone.items("rollout", "show", "k")


def total(zone, state):
    return sum(part["counts"][state] for part in parts(zone))


def states(zone):
    return {part["state"] for part in parts(zone)}


def worker(zone, folder, *flags):
    return zone.background("rollout", "start", "k", *flags, "--exec", PATCH, WORK=str(folder))


def test_no_cell_may_begin_a_host_while_a_lowered_limit_is_used_up(zone, tmp_path):
    with worker(zone, tmp_path, "--all", "--max-hosts", "4"):
        eventually(lambda: len(running(tmp_path)) == 4, "four hosts")
        zone.run("rollout", "set", "k", "--max-hosts", 2)
        for part in parts(zone):
            assert part["limits"]["max_hosts"] <= max(0, 2 - (4 - part["places_taken"]))


def test_a_done_host_that_dies_takes_the_place_of_another_cells(zone, tmp_path):
    with worker(zone, tmp_path, "host-0", "host-1", "host-3", "host-5", "--max-hosts", "2"):
        end(tmp_path, "host-0")
        first, _ = eventually(lambda: len(running(tmp_path)) == 2 and running(tmp_path), "the other cell's hosts")
        zone.cells[0].crash("host-0")
        zone.cells[0].await_state("host", "host-0", "UNREACHABLE")
        end(tmp_path, first)
        eventually(lambda: total(zone, "done") == 2, "its report")
        assert parts(zone)[1]["limits"]["max_hosts"] <= 1


def take(zone):
    return eventually(lambda: zone.run("rollout", "next", "k", status=None).stdout.split(), "a host")


def restore_a_ready_host(zone, tmp_path):
    """The zone's one place is then host-1's, whose lease this returns, and cell-0 has a ready host too."""
    zone.run("rollout", "start", "k", "host-0", "host-2", "host-1")
    eventually(lambda: parts(zone)[0]["counts"]["ready"], "a ready host")
    zone.cells[0].run("cluster", "backup", tmp_path / "backup")
    while (taken := take(zone))[0] != "host-1":
        zone.run("rollout", "done", "k", taken[0], "--lease", taken[1])
    store.restore(zone.cells[0], tmp_path / "backup")
    eventually(lambda: all(host["state"] == "UP" for host in zone.items("host", "list")), "the hosts")
    zone.run("rollout", "resume", "k")
    eventually(lambda: total(zone, "ready") == 2, "the backup's host")
    return taken[1]


def test_a_host_that_a_restore_has_made_ready_again_waits_for_the_one_in_hand(zone, tmp_path):
    lease = restore_a_ready_host(zone, tmp_path)
    zone.run("rollout", "next", "k", status=1)
    zone.run("rollout", "done", "k", "host-1", "--lease", lease)
    take(zone)


def test_it_also_waits_while_the_cell_that_has_the_place_is_silent(zone, tmp_path):
    restore_a_ready_host(zone, tmp_path)
    with zone.without(1):
        assert not zone.run("rollout", "next", "k", status=None).stdout


class OverTheLimit(Exception):
    pass


@pytest.mark.xfail(reason="open bug: a cell with no place still hands out one ready host", raises=OverTheLimit)
def test_it_also_waits_if_a_worker_asks_its_own_cell(zone, tmp_path):
    restore_a_ready_host(zone, tmp_path)
    if taken := zone.cells[0].run("rollout", "next", "k", status=None).stdout:
        raise OverTheLimit(taken)


@pytest.mark.parametrize("kind", ["rollout", "drain"])
def test_a_restored_cell_resumes_only_once_it_has_heard_from_the_others(zone, tmp_path, kind):
    if kind == "rollout":
        zone.run("rollout", "start", name := "k", "--all", "--max-hosts", 2)
    else:
        zone.run("vm", "create", "later", "--on", "host-0", *SMALL, "--notice", "1h")
        name = zone.json("drain", "host-0", "host-1", "--parallel", 2, "--no-wait")["name"]
    zone.cells[0].run("cluster", "backup", tmp_path / "backup")
    store.restore(zone.cells[0], tmp_path / "backup")
    assert "only the other cells know" in zone.run("--cell", "cell-0", kind, "resume", name, status=4).stderr
    zone.run(kind, "resume", name)
    assert zone.items(kind, "show", name)[0]["state"] == "RUNNING"


def test_an_incomplete_rollout_runs_again_for_a_retry(zone):
    zone.run("rollout", "start", "k", "--all", "--max-failures", 3, "--exec", "test $1 != host-0", status=1)
    zone.run("rollout", "retry", "k", "host-0")
    zone.run("rollout", "work", "k", "--exec", "true")


def test_a_higher_max_failures_ends_a_halt_and_start_may_be_repeated_with_it(zone):
    zone.run("rollout", "start", "k", "--all", "--exec", "false", status=1)
    assert states(zone) == {"HALTED"}
    zone.run("rollout", "set", "k", "--max-failures", 5, "--max-hosts", 2)
    assert states(zone) == {"RUNNING"}
    zone.run("rollout", "start", "k", "--all", "--max-failures", 5, "--max-hosts", 2)
    zone.run("rollout", "start", "k", "--all", "--max-failures", 5, "--max-hosts", 3, status=4)


def test_the_failure_of_a_retry_counts_though_the_first_was_excused(zone, tmp_path):
    hosts = ("host-0", "host-1", "host-3", "host-5")
    with worker(zone, tmp_path, *hosts, "--max-hosts", "4", "--max-failures", "2"):
        eventually(lambda: len(running(tmp_path)) == 4, "every host")
        end(tmp_path, "host-0", "no")
        eventually(lambda: "INCOMPLETE" in states(zone), "the first cell to end")
        end(tmp_path, "host-1", "no")
        eventually(lambda: "HALTED" in states(zone), "a halt")
        zone.run("rollout", "resume", "k")
        zone.run("rollout", "retry", "k", "host-0")
        end(tmp_path, "host-0", "no")
        end(tmp_path, "host-3", "no")
        eventually(lambda: "HALTED" in states(zone), "another halt")


def test_a_host_that_comes_to_match_too_late_is_named(zone, tmp_path):
    zone.run("host", "label", "host-0", "host-1", "--set", "kernel=old")
    with worker(zone, tmp_path, "--label", "kernel=old", "--max-hosts", "2") as process:
        end(tmp_path, "host-0")
        eventually(lambda: "FINISHED" in states(zone), "the first cell to finish")
        zone.run("host", "label", "host-2", "--set", "kernel=old")
        end(tmp_path, "host-1")
        assert process.wait() == 1


def test_a_host_that_cannot_be_reported_leaves_its_seat_to_another_cell(zone, tmp_path):
    with worker(zone, tmp_path, "host-0", "host-1", "--max-hosts", "2", "--parallel", "1"):
        [host] = eventually(lambda: running(tmp_path), "a host")
        with zone.without(int(host[-1])):
            end(tmp_path, host)
            eventually(lambda: running(tmp_path), "the sound cell's host")


@pytest.mark.parametrize("lost", [0, 1])
def test_the_limit_can_be_raised_once_a_cell_has_lost_the_rollout(zone, tmp_path, lost):
    zone.cells[lost].run("cluster", "backup", tmp_path / "backup")
    zone.run("rollout", "start", "k", "--all")
    store.restore(zone.cells[lost], tmp_path / "backup")
    assert "no record" in zone.run("rollout", "hosts", "k", status=7).stderr
    zone.run("rollout", "set", "k", "--max-hosts", 2)
    assert parts(zone)[0]["limits"]["max_hosts"] >= 1


def test_a_dry_run_goes_by_a_cells_part_of_the_cap(zone):
    for host in ("host-0", "host-1"):
        zone.run("vm", "create", f"of-{host}", "--on", host, "--memory", "64MiB")
    limits = ("--cap", "8MiB/s", "--deadline", "13s", "--dry-run")
    zone.run("drain", "host-0", *limits)
    zone.run("drain", "host-0", "host-1", *limits, status=1)


def test_a_viewer_may_follow_a_drain_and_is_told_that_it_may_not_change_one(zone, tmp_path):
    zone.run("vm", "create", "later", "--on", "host-0", *SMALL, "--notice", "1h")
    name = zone.json("drain", "host-0", "host-1", "--no-wait")["name"]
    description = (zone.dir / "zone.toml").read_text().replace("operator-local", "viewer-local")
    (zone.dir / "viewer.toml").write_text(description)
    viewer = ("--zone", zone.dir / "viewer.toml")
    zone.run(*viewer, "drain", "set", name, "--parallel", 2, status=6)
    zone.cells[0].run("vm", "set", "later", "--clear", "notice")
    zone.run(*viewer, "drain", "watch", name)
