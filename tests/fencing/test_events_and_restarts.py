"""`baton events`, its stream, and `baton vm restart`."""

import itertools
import json
import os
import signal

from support.api import Api
from support.cluster import SMALL, eventually


def test_a_vm_is_restarted_away_from_its_hung_device_and_the_events_tell_of_it(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL, "--devices", 1)
    cluster.run("vm", "write", "web", 1, 11)
    [device] = [pid for pid, command in cluster.processes("host-0").items() if command[0].endswith("baton-device")]
    os.kill(device, signal.SIGSTOP)
    cluster.run("migrate", "web", status=1)
    eventually(lambda: cluster.json("events", "--kind", "device_hung"), "the hung device's event")

    cluster.run("vm", "restart", "web", "--elsewhere")
    assert cluster.host_of("web") != "host-0" and cluster.read("web", 1) == 11
    kinds = [event["kind"] for event in cluster.json("events", "--vm", "web")]
    assert sorted(kinds) == ["DEVICE_HUNG", "MIGRATION_FAILED", "VM_RESTARTED"]


def test_a_vm_restarts_in_place_unless_its_host_is_cordoned_and_another_has_room(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("host", "cordon", "host-1", "host-2", "--reason", "firmware")
    before = cluster.vm_processes()
    assert "left running" in cluster.run("vm", "restart", "web", "--elsewhere", status=4).stderr
    cluster.run("vm", "restart", "web")
    [process] = cluster.vm_processes("host-0") - before
    assert "last_failure" not in cluster.json("vm", "show", "web")

    cluster.run("host", "uncordon", "host-1")
    cluster.run("host", "cordon", "host-0", "--reason", "firmware")
    os.kill(process, signal.SIGKILL)
    eventually(lambda: cluster.listing()["web"] == ("RUNNING", "host-1"), "the VM to start elsewhere")
    failure = cluster.json("vm", "show", "web")["last_failure"]
    assert (failure["kind"], failure["host"]) == ("VM_CRASHED", "host-0")


def test_a_stream_goes_on_from_its_cursor_at_another_controller(start_cluster):
    cluster = start_cluster("--controller-count", "2")
    drains = {"kinds": ["DRAIN"]}
    with cluster.background("--json", "events", "--kind", "drain", "--watch") as watcher:
        cluster.run("drain", "host-0")
        seen = [next(Api(cluster).WatchEvents(filter=drains)).cursor]
        cluster.kill("controller-0")
        cluster.run("drain", "host-1", "--timeout", "2m")
        other = Api(cluster, controller=1)
        seen += [event.cursor for event in itertools.islice(other.WatchEvents(filter=drains, after=seen[0]), 3)]
        assert [json.loads(watcher.stdout.readline())["cursor"] for _ in seen] == seen

    events = cluster.json("events", "--kind", "drain")
    assert [event["cursor"] for event in events] == seen
    assert [event["detail"] for event in events] == ["running", "finished"] * 2
    assert cluster.json("events", "--kind", "drain", "--limit", 1) == events[-1:]
    assert cluster.json("events", "--kind", "drain", "--after", seen[0], "--limit", 2) == events[1:3]
    assert other.refusal("ListEvents", page={"token": "1.1.x"})[0] == "OUT_OF_RANGE"
    assert other.refusal("ListEvents", page={"token": "yesterday"})[0] == "INVALID_ARGUMENT"


def test_a_mistyped_name_is_an_error_but_a_deleted_vms_events_can_be_read(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    assert cluster.json("events", "--failures", "--vm", "web", "--host", "host-0") == []
    assert "wbe" in cluster.run("events", "--failures", "--vm", "wbe", status=3).stderr
    assert "host0" in cluster.run("events", "--host", "host0", status=3).stderr

    cluster.run("vm", "restart", "web")
    cluster.run("vm", "delete", "web")
    eventually(lambda: not cluster.listing(), "the VM to go")
    assert [event["kind"] for event in cluster.json("events", "--vm", "web")] == ["VM_RESTARTED"]
    assert cluster.json("events", "--failures", "--vm", "web") == []
