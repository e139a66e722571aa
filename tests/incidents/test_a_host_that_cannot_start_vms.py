"""A VM that its host cannot start is listed as failed, is given to another host, and can be moved or deleted."""

import os
import shutil
import signal

from support.cluster import SMALL, eventually


def break_host(cluster, host):
    """A file lies where the run directory was, so no VM's folder can be made. Returns it."""
    obstacle = cluster.dir / host / "run"
    shutil.rmtree(obstacle)
    obstacle.touch()
    return obstacle


def db(cluster):
    return cluster.json("vm", "show", "db")


def lose_host_0(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    cluster.crash("host-0")
    cluster.fence("host-0")


def fail_everywhere(cluster):
    """Returns the obstacle on each host, and the host that the VM has not been left with."""
    obstacles = {host: break_host(cluster, host) for host in ("host-1", "host-2")}
    lose_host_0(cluster)
    log = cluster.dir / "controller-0/log"
    eventually(lambda: log.read_text().count("vm_reassigned") == 2, "both hosts to be tried", 60)
    eventually(lambda: db(cluster)["state"] == "FAILED", "the second to fail")
    return obstacles, "host-1" if db(cluster)["host"] == "host-2" else "host-2"


def remembers(cluster):
    return cluster.run("vm", "read", "db", 1, "--timeout", "1m").stdout == "111\n"


def test_after_a_fence_the_vm_passes_from_a_broken_host_to_a_sound_one(cluster):
    cluster.run("vm", "create", "other", "--on", "host-2", *SMALL)  # So that host-1 is the first choice.
    break_host(cluster, "host-1")
    lose_host_0(cluster)
    eventually(lambda: db(cluster)["state"] == "RUNNING", "the VM to run")
    assert db(cluster)["host"] == "host-2" and not db(cluster)["waiting_for"]
    assert "process_failed" in (cluster.dir / "host-1/log").read_text()
    assert remembers(cluster)


def test_a_vm_that_no_host_can_start_stays_put_says_why_and_runs_after_a_repair(cluster):
    obstacles, _ = fail_everywhere(cluster)
    before = db(cluster)
    assert before["waiting_for"].startswith(f"host {before['host']} could not start it: ")
    eventually(lambda: int(db(cluster)["epoch"]) >= int(before["epoch"]) + 4, "two more tries")
    assert db(cluster)["host"] == before["host"]
    assert "could not start it" in cluster.run("vm", "list", "--state", "failed").stdout

    obstacles[before["host"]].unlink()
    assert remembers(cluster)
    eventually(lambda: db(cluster)["state"] == "RUNNING", "the host to say that it runs")


def test_a_new_controller_gives_a_failed_vm_to_a_host_that_returns(cluster):
    fail_everywhere(cluster)
    cluster.kill("controller-0")
    cluster.run("up")
    eventually(lambda: db(cluster)["state"] == "RUNNING", "the VM to run")
    assert db(cluster)["host"] == "host-0" and remembers(cluster)


def test_a_failed_vm_can_be_moved_and_the_move_completes_only_if_it_then_runs(cluster):
    obstacles, other = fail_everywhere(cluster)
    first = db(cluster)["host"]
    assert f"{other} could not start it" in cluster.json("migrate", "db", "--to", other, status=1)["failure"]["detail"]
    assert db(cluster)["host"] == first

    obstacles[other].unlink()
    assert cluster.json("migrate", "db", "--to", other)["state"] == "RELOCATED"
    assert db(cluster)["state"] == "RUNNING" and db(cluster)["host"] == other
    assert remembers(cluster)


def test_a_drain_takes_a_failed_vm_off_its_host(cluster):
    obstacles, other = fail_everywhere(cluster)
    obstacles[other].unlink()
    cluster.run("drain", db(cluster)["host"])
    assert db(cluster)["state"] == "RUNNING" and db(cluster)["host"] == other
    assert "COMPLETED" not in [migration["state"] for migration in cluster.json("migration", "list")]


def test_a_failed_vm_can_be_deleted(cluster):
    fail_everywhere(cluster)
    cluster.run("vm", "delete", "db")
    assert not cluster.json("vm", "list")


def test_creating_a_vm_that_cannot_start_fails(start_cluster):
    cluster = start_cluster("--hosts", "1")
    break_host(cluster, "host-0")
    assert "host host-0 could not start it" in cluster.run("vm", "create", "db", *SMALL, status=1).stderr


def test_a_vm_is_not_listed_as_running_until_its_new_agent_has_heard_from_it(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    [process] = cluster.vm_processes()
    run = cluster.json("host", "show", "host-0")["run"]
    cluster.kill("host-0")
    os.kill(process, signal.SIGSTOP)
    cluster.run("up")
    eventually(lambda: cluster.json("host", "show", "host-0")["run"] != run, "the new agent")
    assert db(cluster)["state"] == "STARTING"
    os.kill(process, signal.SIGCONT)
    eventually(lambda: db(cluster)["state"] == "RUNNING", "the VM to answer")
