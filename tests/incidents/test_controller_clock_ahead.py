"""Wall clocks that are wrong, or that step, change no outcome, count, order or expiry."""

import time

import pytest
from support.cluster import PROGRAMS, SMALL, Cluster

from workload import REPOSITORY
from workload.machine.wall_clock import LIBRARY, WallClock

DAY_S = 86400
HOSTS = 6


def new_clock(cluster, name, ahead_s=0):
    # Older programs, against which these tests can be shown to fail, have no such library beside them.
    programs = PROGRAMS if (PROGRAMS / LIBRARY).exists() else REPOSITORY / "build/bin"
    clock = WallClock(cluster.dir / f"{name}.clock", programs)
    clock.step(ahead_s)
    return clock


def restart_with_own_clock(cluster, name, ahead_s=0):
    clock = new_clock(cluster, name, ahead_s)
    cluster.restart(name, environment=clock.environment)
    return clock


@pytest.fixture
def cluster():
    with Cluster("--hosts", HOSTS, "--racks", HOSTS, "--controller-count", 2) as started:
        for i in range(HOSTS):
            started.run("vm", "create", f"db{i}", "--on", f"host-{i}", *SMALL)
        yield started


def ask(cluster, controller, *arguments):
    return cluster.json("--controllers", cluster.controllers[controller], "--certs", cluster.operator, *arguments)


@pytest.mark.parametrize("ahead_s", [180, 3 * DAY_S, -3 * DAY_S])
def test_migrations_complete_and_are_kept_in_order_whichever_controller_plans(cluster, ahead_s):
    restart_with_own_clock(cluster, "controller-1", ahead_s)
    names = []
    for lost in ("controller-0", "controller-1", None):
        for i in range(HOSTS):
            migration = ask(cluster, i % 2, "migrate", f"db{i}")
            assert migration["state"] == "COMPLETED"
            assert 0 <= int(migration["finished_at"]) - int(migration["started_at"]) < 120_000
            names.append(migration["name"])
        if lost:
            cluster.kill(lost)
            cluster.run("vm", "create", f"after-{lost}", *SMALL)
            cluster.run("migrate", f"after-{lost}")  # So the other controller has taken over.
            cluster.run("up")

    listed = [each["name"] for each in cluster.json("migration", "list") if each["vm"].startswith("db")]
    assert listed == names[::-1]
    audited = [each["subject"].split()[0] for each in cluster.json("audit")]
    assert [name for name in audited if name in names] == names[::-1]


def test_a_drain_counts_none_of_the_vms_that_left_before_it(cluster):
    restart_with_own_clock(cluster, "controller-1", -1800)
    for i in range(1, HOSTS):
        cluster.run("migrate", f"db{i}", "--to", "host-0")
        cluster.run("migrate", f"db{i}", "--to", f"host-{i}")
    drain = ask(cluster, 1, "drain", "host-0")
    assert (drain["vms_moved"], drain["vms_total"]) == (1, 1)
    assert cluster.host_of("db0") != "host-0"


def test_a_migration_outlives_steps_of_every_controllers_clock(cluster):
    clocks = [restart_with_own_clock(cluster, f"controller-{i}") for i in range(2)]
    finished = cluster.json("migrate", "db2")["name"]
    running = cluster.start_slow_migration("slow")["name"]
    for step_s in (3 * DAY_S, -6 * DAY_S):
        for clock in clocks:
            clock.step(step_s)
        # The change makes the planner look at the migration again. It looks for old records once a second.
        cluster.run("migration", "set", running, "--pause-budget", f"{200 + step_s // DAY_S}ms")
        time.sleep(2)
        assert cluster.json("migration", "show", running)["state"] == "RUNNING"
        assert cluster.json("migration", "show", finished)["state"] == "COMPLETED"


def test_a_controller_whose_clock_is_set_back_still_reconnects_to_the_store():
    with Cluster("--hosts", 2) as cluster:
        clock = restart_with_own_clock(cluster, "controller-0")
        cluster.run("vm", "create", "db", *SMALL)
        cluster.crash("store-0")
        time.sleep(2)  # gRPC is now waiting to try again.
        clock.step(-3000)
        cluster.run("up")
        assert cluster.json("migrate", "db")["state"] == "COMPLETED"


def test_machines_carry_on_once_a_clock_that_ran_past_every_certificate_is_put_right():
    with Cluster("--hosts", 2) as cluster:
        clocks = [restart_with_own_clock(cluster, name) for name in ("controller-0", "host-0")]
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        for step_s in (20 * 365 * DAY_S, -20 * 365 * DAY_S):
            for clock in clocks:
                clock.step(step_s)
            time.sleep(3)  # Each looks at its certificates once a second.
        assert cluster.json("migrate", "db")["state"] == "COMPLETED"


def test_the_command_line_works_with_a_clock_that_is_years_behind_and_explains_one_that_is_years_ahead():
    with Cluster("--hosts", 1) as cluster:
        behind = new_clock(cluster, "behind", -20 * 365 * DAY_S)
        assert len(cluster.json("host", "list", env=behind.environment)) == 1
        ahead = new_clock(cluster, "ahead", 20 * 365 * DAY_S)
        refused = cluster.run("host", "list", env=ahead.environment, status=None)
        assert refused.returncode != 0 and "this machine's clock" in refused.stderr
