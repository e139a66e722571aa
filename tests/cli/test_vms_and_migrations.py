"""`baton vm`, `baton migrate` and `baton migration`, against a real cluster."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from support.api import Api
from support.cluster import REPOSITORY, SMALL, eventually


def test_vms_are_created_from_a_workload_file(cluster):
    vms = cluster.json("vm", "create", "--file", REPOSITORY / "workloads/smoke.toml", "--on", "host-2")
    assert [vm["name"] for vm in vms] == ["accel-0", "accel-1", "accel-2", "accel-3", "plain-0"]
    assert {(vm["state"], vm["host"]) for vm in vms} == {("RUNNING", "host-2")}


def test_a_vm_that_is_named_twice_is_deleted_once(cluster):
    cluster.run("vm", "create", "twice", *SMALL)
    assert cluster.run("vm", "delete", "twice", "twice").stdout == "Deleted 1 VM.\n"


def test_a_deleted_vm_leaves_no_process_and_its_name_starts_afresh(cluster):
    cluster.run("vm", "create", "web", *SMALL, "--devices", "2")
    cluster.run("vm", "write", "web", 0, 99)
    cluster.run("vm", "delete", "web")
    assert not cluster.vm_processes()
    cluster.run("vm", "show", "web", status=3)
    cluster.run("vm", "create", "web", *SMALL, "--devices", "2")
    assert cluster.run("vm", "read", "web", 0).stdout == "0\n"


def test_a_list_is_aligned_and_can_be_limited(cluster):
    cluster.run("vm", "create", "web", "--count", 11, *SMALL, "--on", "host-0")
    heading, *rows = cluster.run("vm", "list").stdout.splitlines()
    assert [row.index("host-0") for row in rows] == [heading.index("HOST")] * 11
    assert len(cluster.json("vm", "list", "--limit", 3)) == 3


def test_a_list_gathers_every_page(cluster):
    api = Api(cluster)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: api.UndrainHosts(selector={"hosts": ["host-0"]}), range(1010)))
    times = [int(entry["at"]) for entry in cluster.json("audit", "--limit", 5000)]
    # The oldest is the cluster's creation.
    assert len(times) == 1011 and times == sorted(times, reverse=True)


def test_a_migrated_guest_remembers_what_it_confirmed(shared_cluster):
    cluster = shared_cluster
    cluster.run("vm", "create", "moved", "--on", "host-0", "--dirty", "1MiB/s", "--devices", 2, "--load", "50ms")
    cluster.run("vm", "write", "moved", 3, 42)
    assert "moved from host-0 to host-2" in cluster.run("migrate", "moved", "--to", "host-2").stdout
    assert cluster.json("vm", "read", "moved", 3) == {"vm": "moved", "slot": 3, "value": "42"}
    eventually(lambda: cluster.json("vm", "show", "moved")["started_from"] == "migration", "the next heartbeat")


def test_a_failed_migration_exits_1_and_says_why(shared_cluster):
    shared_cluster.run("vm", "create", "late", "--on", "host-0", *SMALL, "--devices", 1, "--load", "10m")
    told = shared_cluster.run("migrate", "late", "--deadline", "2s", status=1).stdout
    assert "did not move late from host-0" in told and "deadline: " in told and "What would help" in told


def test_a_waiting_migration_can_be_shown_explained_changed_and_cancelled(shared_cluster):
    cluster = shared_cluster
    name = cluster.start_slow_migration("slow")["name"]

    heading, row = cluster.run("migration", "show", name).stdout.splitlines()[-2:]
    device = dict(zip(*(re.split("  +", line) for line in (heading, row))))
    assert (device["DEVICE"], device["REQUEST"], device["ANSWERED"]) == ("0", "1", "no")
    assert "device 0 has no answer to request 1" in cluster.run("migration", "explain", "slow").stdout

    settings = cluster.json("migration", "set", "slow", "--pause-budget", "1.5s")["settings"]
    assert (settings["pause_budget_ms"], settings["deadline_ms"]) == (1500, "3600000")

    assert cluster.json("migration", "cancel", "slow")["failure"]["reason"] == "REASON_CANCELLED"
    assert not any("slow" in command for command in cluster.processes("host-1").values())
    assert cluster.json("vm", "show", "slow")["state"] == "RUNNING"


def test_watch_logs_each_change_as_a_line_of_json(shared_cluster):
    name = shared_cluster.start_slow_migration("watched")["name"]
    with shared_cluster.background("migration", "watch", "--vm", "watched", "--json") as watch:
        changes = map(json.loads, watch.stdout)
        assert next(changes)["state"] == "RUNNING"
        shared_cluster.run("migration", "cancel", name, "--no-wait")
        assert next(change for change in changes if change["state"] == "FAILED")["name"] == name


def test_refusals_have_exit_statuses_of_their_own(shared_cluster):
    cluster = shared_cluster
    cluster.run("vm", "create", "refused", *SMALL)
    cluster.run("migrate", "refused", "--pause-budget", "0", status=2)
    cluster.run("vm", "read", "refused", 256, status=2)
    cluster.run("migrate", "nobody", status=3)
    cluster.run("vm", "create", "refused", *SMALL, status=4)
    cluster.run("migrate", "refused", "--certs", cluster.viewer, status=6)


def test_a_command_repeated_with_its_key_changes_nothing_more(shared_cluster):
    shared_cluster.run("vm", "create", "once", *SMALL)
    first, again = (shared_cluster.json("migrate", "once", "--idempotency-key", "ticket-17") for _ in range(2))
    assert first["name"] == again["name"]
    assert len(shared_cluster.json("migration", "list", "--vm", "once")) == 1


def test_the_audit_trail_says_who_asked_for_what(shared_cluster):
    shared_cluster.run("vm", "create", "audited", *SMALL)
    shared_cluster.run("migrate", "audited")
    [newest] = shared_cluster.json("audit", "--limit", 1)
    assert (newest["caller"], newest["call"]) == ("operator:local", "StartMigration") and "audited" in newest["subject"]


def test_completion_offers_the_names_of_the_cluster(shared_cluster):
    offered = shared_cluster.run("completion", "--line", "baton migrate web --to h").stdout
    assert offered.split() == ["host-0", "host-1", "host-2"]
