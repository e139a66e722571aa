"""A device that hangs or dies ends a migration with the reason `device`, and a hung one never freezes its guest."""

import os
import signal

from support.cluster import SLOW, SMALL, Cluster, eventually


def devices_on(cluster, host):
    return sorted(pid for pid, command in cluster.processes(host).items() if command[0].endswith("baton-device"))


def test_a_hung_device_fails_the_migration_and_the_guest_runs_on():
    with Cluster("--hosts", "2") as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", "1")
        (device,) = devices_on(cluster, "host-0")
        os.kill(device, signal.SIGSTOP)
        name = cluster.json("migrate", "db", "--no-wait")["name"]
        eventually(lambda: cluster.vm_processes("host-1") or failure_of(cluster, name), "the migration to begin")
        assert cluster.ask_guest("host-0", "db", "write 1 7") == "ok"

        failure = eventually(lambda: failure_of(cluster, name), "the migration to fail", within_s=60)
        assert (failure["reason"], failure["devices"]) == ("REASON_DEVICE", [0])
        assert "device 0 hung" in failure["detail"]
        assert cluster.ask_guest("host-0", "db", "write 2 8") == "ok"
        assert not cluster.vm_processes("host-1")

        os.kill(device, signal.SIGCONT)
        cluster.run("migrate", "db")
        assert [cluster.ask_guest("host-1", "db", f"read {slot}") for slot in (1, 2)] == ["ok 7", "ok 8"]


def failure_of(cluster, name):
    migration = cluster.json("migration", "show", name)
    return migration["state"] == "FAILED" and migration["failure"]


def test_a_hung_device_on_the_destination_sends_the_vm_to_another():
    with Cluster("--hosts", "3") as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", "1", "--load", "5s")
        name = cluster.json("migrate", "db", "--no-wait", "--deadline", "1h")["name"]
        first = eventually(lambda: [host for host in ("host-1", "host-2") if devices_on(cluster, host)], "a device")[0]
        os.kill(devices_on(cluster, first)[0], signal.SIGSTOP)

        # The second destination's load takes longer than a hang, and is not taken for one.
        eventually(lambda: cluster.json("migration", "show", name)["state"] == "COMPLETED", "the move", within_s=60)
        assert cluster.json("migration", "show", name)["attempts"] == 2
        assert cluster.host_of("db") not in ("host-0", first)
        eventually(lambda: not cluster.vm_processes(first), "the hung device to be ended")


def test_a_device_that_dies_is_named_and_its_vm_is_recovered():
    with Cluster("--hosts", "2") as cluster:
        name = cluster.start_slow_migration("db")["name"]
        assert cluster.ask_guest("host-0", "db", "write 1 7") == "ok"
        os.kill(devices_on(cluster, "host-0")[0], signal.SIGKILL)
        failure = eventually(lambda: cluster.json("migration", "show", name).get("failure"), "the attempt to fail")
        assert (failure["reason"], failure["devices"]) == ("REASON_DEVICE", [0])
        eventually(lambda: cluster.ask_guest("host-0", "db", "read 1") == "ok 7", "the VM to be recovered")


def test_a_vm_with_a_hung_device_can_be_deleted():
    with Cluster("--hosts", "2") as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", *SLOW)
        os.kill(devices_on(cluster, "host-0")[0], signal.SIGSTOP)
        name = cluster.json("migrate", "db", "--no-wait")["name"]
        eventually(lambda: failure_of(cluster, name), "the migration to fail", within_s=60)
        cluster.run("vm", "delete", "db")
        eventually(lambda: not cluster.vm_processes(), "its processes to exit")


def note_on(cluster, vm):
    return next(each["waiting_for"] for each in cluster.json("vm", "list") if each["name"] == vm)


def test_a_vm_carries_a_note_for_as_long_as_its_device_hangs():
    with Cluster("--hosts", "1") as cluster:
        cluster.run("vm", "create", "db", *SMALL, "--devices", "1")
        (device,) = devices_on(cluster, "host-0")
        os.kill(device, signal.SIGSTOP)
        eventually(lambda: "device 0 hung" in cluster.run("vm", "list").stdout, "the note", within_s=60)
        cluster.restart("controller-0")
        eventually(lambda: "device 0 hung" in note_on(cluster, "db"), "the note to come back", within_s=60)
        os.kill(device, signal.SIGCONT)
        eventually(lambda: not note_on(cluster, "db"), "the note to go", within_s=60)


def test_a_vm_that_keeps_crashing_carries_a_note():
    with Cluster("--hosts", "1") as cluster:
        cluster.run("vm", "create", "db", *SMALL)
        for crashes in range(3):
            assert bool(note_on(cluster, "db")) <= (crashes > 1)
            epoch = cluster.json("vm", "show", "db")["epoch"]
            os.kill(int((cluster.dir / "host-0/run/db/lock").read_text()), signal.SIGKILL)
            eventually(lambda: cluster.json("vm", "show", "db")["epoch"] != epoch, "its recovery")
            cluster.await_state("vm", "db", "RUNNING")
        eventually(lambda: "crashed 3 times" in note_on(cluster, "db"), "the note", within_s=30)
