"""Hollow hosts in the workload runner: how they are dealt out, how they are checked, and one whole run."""

import asyncio
import socket
from pathlib import Path

import pytest

from support.workloads import events_in, finish, start_workload, summary_in
from workload.checker import summarize
from workload.hollow.hosts import Orders
from workload.hollow.processes import HOSTS_PER_PROCESS, describe
from workload.load import from_document
from workload.plan import Plan

RUN = {"ev": "hollow_run", "host": "h-0"}
STOP = {"ev": "hollow_stop", "host": "h-0"}
ARRIVE = {"ev": "hollow_run", "host": "h-1"}


def plan_of(network=None, **group):
    hosts = [{"group": "h", "hollow": True, **group}]
    vms = [{"group": "vm", "on": "h"}]
    return Plan(from_document({"name": "test", "network": network or {}, "hosts": hosts, "vms": vms}))


def test_racks_stay_whole():
    processes = plan_of(count=9000, racks=90).hollow_processes.values()
    assert sum(len({host.rack for host in hosts}) for hosts in processes) == 90
    assert max(map(len, processes)) <= HOSTS_PER_PROCESS


def test_a_rack_that_is_too_large_is_split_and_so_is_its_uplink():
    plan = plan_of({"rack_uplink_mbit": 1000}, count=2 * HOSTS_PER_PROCESS)
    uplinks = [describe(plan, hosts)["uplink_mbit"] for hosts in plan.hollow_processes.values()]
    assert uplinks == [{"h-rack-0": 500}, {"h-rack-0": 500}]


def test_orders_for_thousands_of_hosts_all_arrive_though_nobody_waits_for_them(tmp_path):
    def obey(listener, count):
        connection = listener.accept()[0]
        connection.settimeout(30)
        with connection, connection.makefile() as lines:
            for _ in range(count):
                assert lines.readline().endswith("}\n")
                connection.sendall(b"ok\n")

    async def give(listener, count):
        orders = Orders(tmp_path / "orders")
        for number in range(count):
            orders.give(host=f"h-{number}", action="CUT")
        await asyncio.to_thread(obey, listener, count)

    with socket.create_server(str(tmp_path / "orders"), family=socket.AF_UNIX) as listener:
        asyncio.run(give(listener, 3000))


def violations(*lives):
    events = [{"t": t, "vm": "vm-0", "digest": 1, "from": "migration", **event} for t, event in enumerate(lives)]
    events[0]["from"] = "boot"
    events.append({"t": 9, "ev": "end"})
    return summarize(plan_of(count=2), events)["violations"]


def test_the_checker_catches_a_hollow_vm_that_runs_twice_or_changes_or_is_lost():
    assert violations(RUN, STOP, ARRIVE) == []
    assert "had not stopped" in violations(RUN, ARRIVE)[0]
    assert "another digest" in violations(RUN, STOP, {**ARRIVE, "digest": 2})[0]
    assert "not running at the end" in violations(RUN, STOP)[0]


def test_the_checker_catches_a_hollow_vm_that_is_reported_moved_before_it_runs():
    report = {"ev": "report", "migration": "m", "state": "completed", "source": "h-0", "destination": "h-1"}
    report |= {"drain": "", "t_started": 0, "attempts": 1, "stale_acks": 0, "leftovers": []}
    assert violations(RUN, STOP, ARRIVE, report) == []
    assert "before h-1 ran it" in violations(RUN, STOP, report, ARRIVE)[0]


def test_a_hollow_vm_has_left_a_drained_host_only_if_it_recovered_on_another():
    drain = {"ev": "drain", "drain": "d", "hosts": ["h-0"], "at_s": 0}
    over = {"ev": "drain_over", "drain": "d", "state": "finished", "blocked": {}, "unlisted": 0}
    crash = {**STOP, "ev": "hollow_exit"}
    assert violations(RUN, drain, crash, {**ARRIVE, "from": "replay"}, over) == []
    assert "still on its hosts" in violations(RUN, drain, crash, {**RUN, "from": "replay"}, over)[0]


@pytest.mark.timed
def test_a_mixed_fleet_drains_through_faults_and_no_vm_changes_pool(tmp_path):
    finish(start_workload(Path(__file__).with_name("small-fleet.toml"), tmp_path))
    summary = summary_in(tmp_path)
    assert summary["faults"] == 6 and summary["stale_acks"] > 0
    moves = [event for event in events_in(tmp_path) if event["ev"] == "report" and event["state"] == "completed"]
    groups = {(move["vm"].split("-")[0], move["destination"].split("-")[0]) for move in moves}
    assert groups == {("leaving", "rest"), ("real", "new")}


def test_after_a_restore_vms_are_created_and_drained_without_the_hosts_that_are_away(tmp_path):
    finish(start_workload(Path(__file__).with_name("small-restore.toml"), tmp_path))
    assert None not in summary_in(tmp_path)["control_plane"]["restore"].values()
    events = events_in(tmp_path)
    [restored] = [event["t"] for event in events if event["ev"] == "restore"]
    returned = {event["host"] for event in events if event["ev"] == "attached" and event["t"] > restored}
    assert {host.split("-")[0] for host in returned} == {"rest", "due"}


@pytest.mark.timed
def test_whole_racks_and_every_controller_are_struck_while_each_host_has_a_drain_of_its_own(tmp_path):
    finish(start_workload(Path(__file__).with_name("small-storm.toml"), tmp_path))
    events = events_in(tmp_path)
    struck = {event["target"]: set(event["hosts"]) for event in events if event["ev"] == "fault"}
    assert struck["rest"] == {f"rest-{number}" for number in range(40) if number % 10 < 2}
    assert struck["rest"] == {event["host"] for event in events if event["ev"] == "fenced"}
    assert (len(struck["planner"]), len(struck["controller_all"])) == (1, 2)
    assert len({event["drain"] for event in events if event["ev"] == "report"}) == 4
