"""`baton vm set`, the overrides, and a drain's options, against a real cluster."""

import pytest
from support.cluster import SLOW, SMALL


def test_a_policy_is_set_changed_and_cleared(cluster):
    cluster.run("vm", "create", "db", "--count", 2, "--group", "db", "--pause-budget", "5s", *SMALL)
    assert cluster.host_of("db-0") != cluster.host_of("db-1")
    said = cluster.run(
        "vm", "set", "db-0", "db-1", "--priority", "-3", "--window", "sunday 23:30", "--window-length", "1h"
    )
    expected = "pause budget 5000 ms, group db on different hosts, priority -3, window Sun 23:30 to Mon 00:30 UTC"
    assert said.stdout == f"db-0: {expected}.\ndb-1: {expected}.\n"
    cluster.run("vm", "set", "db-0", "--clear", "window,priority")
    assert "pause budget 5000 ms, group db on different hosts\n" in cluster.run("vm", "show", "db-0").stdout

    assert "must stay apart" in cluster.run("migrate", "db-0", "--to", cluster.host_of("db-1"), status=4).stderr
    assert cluster.json("migrate", "db-0", "--pause-budget", "10s")["settings"]["pause_budget_ms"] == 5000
    overridden = cluster.json("migrate", "db-0", "--pause-budget", "10s", "--override-budget")
    assert overridden["settings"]["pause_budget_ms"] == 10000
    assert "overrides VMs' own budgets" in cluster.run("audit").stdout


def test_bad_input_names_its_cause_and_changes_nothing(cluster):
    cluster.run("vm", "create", "web", *SMALL)
    for flags, status, cause in (
        ((), 2, "say what to change"),
        (("--window", "Sat 25:00", "--window-length", "1h"), 2, "Sat 02:00"),
        (("--window", "Sat 02:00"), 2, "--window-length"),
        (("--pause-budget", "0s"), 2, "--clear"),
        (("--spread", "racks"), 2, "needs a group"),
        (("--priority", "5000"), 2, "-1000 to 1000"),
        (("--clear", "colour"), 2, "colour"),
        (("--notice", "1h", "--clear", "notice"), 2, "not both"),
        (("ghost", "--priority", "1"), 3, "ghost"),
    ):
        assert cause in cluster.run("vm", "set", "web", *flags, status=status).stderr
    assert "Policy" not in cluster.run("vm", "show", "web").stdout


def test_a_drain_gives_notice_and_an_emergency_does_not(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", "--notice", "1h", *SMALL)
    drain = cluster.json("drain", "host-0", "--no-wait")["name"]
    assert f"drain {drain}, not before 20" in cluster.run("vm", "show", "web").stdout
    assert "the notice or window of VM web" in cluster.run("drain", "show", drain).stdout
    cluster.run("drain", "host-0", "--emergency", "--pause-budget", "10s")
    assert "an emergency" in cluster.run("audit").stdout


@pytest.mark.parametrize(
    "hosts, reason", [(("host-0",), "time limit passed"), (("--force", "host-0", "host-1", "host-2"), "no_capacity")]
)
def test_a_drain_ends_at_its_time_limit_whether_its_vm_is_slow_or_has_no_room(cluster, hosts, reason):
    cluster.run("vm", "create", "web", "--on", "host-0", *SLOW)
    said = cluster.run("drain", *hosts, "--wait-for-room", "--time-limit", "2s", status=1).stdout
    assert "INCOMPLETE" in said and reason in said
    assert cluster.listing()["web"] == ("RUNNING", "host-0")


def test_stuck_vms_leave_as_their_owners_allow_and_keep_their_writes(cluster):
    stuck = ("--on", "host-0", *SMALL, "--devices", 1, "--resume", "400ms")
    cluster.run("vm", "create", "trainer", *stuck, "--when-stuck", "pause", "--longest-pause", "1m")
    cluster.run("vm", "create", "web", *stuck)
    assert "--longest-pause" in cluster.run("vm", "set", "web", "--when-stuck", "pause", status=2).stderr
    for vm in ("trainer", "web"):
        cluster.run("vm", "write", vm, 1, 11)
    assert "long pause" in cluster.run("drain", "host-0", "--dry-run", status=1).stdout
    said = cluster.run("drain", "host-0", status=1).stdout
    assert "1 long pause and 0 restarts" in said and "Emptied 0 of 1 host" in said

    assert cluster.run("vm", "set", "web", "--when-stuck", "restart").stdout == "web: if stuck, a restart.\n"
    assert cluster.json("drain", "host-0")["hosts_emptied"] == 1
    assert [cluster.read(vm, 1) for vm in ("trainer", "web")] == [11, 11]
    events = cluster.run("events").stdout
    assert [events.count(kind) for kind in ("vm_long_pause", "vm_shutdown", "vm_crashed")] == [1, 1, 0]
