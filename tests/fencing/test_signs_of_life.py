"""A sound machine is left on, whatever becomes of its agent, its baton-beat or its name."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest
from support.cluster import SMALL, baton, eventually

NOTICE_MS = 240_000


def beat_processes(cluster):
    return {pid for pid, words in cluster.processes("host-0").items() if words[0].endswith("baton-beat")}


def beat(cluster):
    return (cluster.dir / "storage/beats/host-0.beat").read_text().split()


def await_beat_of_present_run(cluster):
    run = int(cluster.json("host", "show", "host-0")["run"])
    eventually(lambda: int(beat(cluster)[0]) == run, "the beat of the present run")


def await_beats(cluster, count=3):
    seen = set()
    eventually(lambda: seen.add(tuple(beat(cluster))) or len(seen) > count, f"{count} more beats")
    return seen


def kill_beat(cluster):
    for pid in beat_processes(cluster):
        os.kill(pid, signal.SIGKILL)


def start_as_renamed(cluster):
    baton("certs", "--dir", cluster.dir / "certs", "--role", "host", "renamed")
    cluster.set_flag("host-0", "--name", "renamed")
    cluster.set_flag("host-0", "--certs", str(cluster.dir / "certs/host-renamed"))
    cluster.start_only("host-0")


def shut_down(cluster):
    """As systemd does it: the other processes end only when the storage has gone."""
    cluster.kill("host-0", signal.SIGTERM)
    cluster.crash("host-0")


def test_a_host_that_reboots_slowly_is_left_on_and_its_next_run_is_cut_if_it_hangs(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    shut_down(cluster)

    site.await_hold("host-0", "MAINTENANCE")
    assert "may be rebooting" in cluster.run("fencing", "show").stdout
    cluster.run("up")
    assert cluster.read("web", 1) == 11 and cluster.host_of("web") == "host-0" and not site.cuts

    await_beat_of_present_run(cluster)
    site.await_check("host-0")
    site.freeze("host-0")
    cluster.await_state("host", "host-0", "FENCED")


@pytest.mark.parametrize("fault, hold", [(signal.SIGKILL, "NO_SECOND_OPINION"), (signal.SIGSTOP, "SEEN_ALIVE")])
def test_a_host_with_no_guest_and_no_agent_is_left_on_though_a_vm_should_run_there(site, fault, hold):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    os.kill(cluster.program("host-0")["pid"], fault)
    for pid in cluster.vm_processes("host-0"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)

    if fault == signal.SIGSTOP:
        await_beats(cluster, count=20)
    site.await_hold("host-0", hold)
    assert not site.cuts
    cluster.crash("host-0")


def test_a_guest_keeps_the_beat_going_when_the_agent_and_baton_beat_have_both_been_killed(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    cluster.kill("host-0")
    kill_beat(cluster)
    await_beats(cluster)
    site.await_hold("host-0", "SEEN_ALIVE")
    assert not site.cuts


def test_an_agent_that_starts_while_cut_off_starts_the_beat(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    cluster.crash("host-0")
    cluster.kill("controller-0")
    cluster.start_only("host-0")
    await_beats(cluster)


def test_each_agent_starts_a_baton_beat_with_its_own_mounts_and_the_last_one_ends(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    [first] = beat_processes(cluster)
    cluster.restart("host-0")
    eventually(lambda: len(now := beat_processes(cluster)) == 1 and first not in now, "a new baton-beat alone")
    await_beat_of_present_run(cluster)


def test_a_renamed_agent_withdraws_the_old_beat_without_a_controller(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    cluster.kill("controller-0")
    cluster.kill("host-0")
    start_as_renamed(cluster)
    eventually(lambda: int(beat(cluster)[0]) == 0, "a beat of no run")
    eventually(lambda: not beat_processes(cluster), "baton-beat to end")


def test_a_machine_that_boots_under_another_name_is_not_cut_under_the_old_one(site):
    cluster = site.cluster
    cluster.run("fencing", "set", "--max-cuts", 0)
    site.bmc("host-0")
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    cluster.crash("host-0")
    shutil.rmtree(cluster.flag("host-0", "--run-dir"))
    Path(cluster.flag("host-0", "--machine-root"), "proc/sys/kernel/random/boot_id").write_text("the-next\n")
    start_as_renamed(cluster)
    cluster.await_state("host", "renamed", "UP")

    cluster.run("fencing", "set", "--max-cuts", 5)
    site.await_hold("host-0", "SEEN_ALIVE")
    assert "its machine is now host renamed" in cluster.run("fencing", "show").stdout and not site.cuts


def test_a_beat_slows_while_its_host_has_no_controller_and_says_so(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    await_beat_of_present_run(cluster)
    ordered_ms = int(beat(cluster)[1])
    cluster.kill("host-0")
    eventually(lambda: int(beat(cluster)[1]) > ordered_ms, "a slower beat", 60)
    assert not site.cuts
    cluster.run("up")
    eventually(lambda: int(beat(cluster)[1]) == ordered_ms, "the usual interval", 60)
