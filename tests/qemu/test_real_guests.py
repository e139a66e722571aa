"""Real Linux guests, under QEMU, on a real cluster."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.api import Api
from support.cluster import PATIENCE_S, SMALL, Cluster, eventually
from support.real_guests import BOOT, PATIENT, Guest, fill_with_images, give_test_points, held, own_network, qemu_img

BUSY = "fill=16 hot=4 dirty=2048 disk_load=1"


@pytest.fixture(scope="module")
def images(tmp_path_factory):
    return fill_with_images(tmp_path_factory.mktemp("images"))


@pytest.fixture
def cluster(images, start_cluster):
    return start_cluster("--images", images)


@pytest.fixture
def disk(images):
    name = f"{uuid.uuid4()}.qcow2"
    qemu_img("create", "-f", "qcow2", images / name, "8M")
    return name


def test_a_busy_guest_is_drained_with_its_memory_its_disk_and_its_devices(cluster, disk):
    devices = ("--devices", 2, "--bulk", "1MiB", "--load", "20ms", "--regrow", "64KiB", "--regrow-every", "1ms")
    flags = ("--disk", disk, "--vcpus", 2, "--compare-memory", *devices, "--regrow-times", 2)
    guest = Guest(cluster, "busy", *flags, settings=f"{BUSY} devices=2")
    assert guest.ask("write 7 12345") == "ok"
    # It reads four blocks of each device in turn, and remembers what they were.
    eventually(lambda: guest.stat().answers >= 8, "the guest to have read its devices")
    before = guest.stat()

    cluster.run("drain", "host-0", *PATIENT)
    shown = guest.shown()
    assert shown["state"] == "RUNNING"
    eventually(lambda: guest.shown()["started_from"] == "migration", "the guest to be reported as migrated")
    assert shown["host"] != "host-0" and not cluster.vm_processes("host-0")
    assert len(guest.qemu_pids()) == 1

    arrived = guest.stat()
    # It checks every page that it rewrites, and there are 1,024.
    eventually(lambda: guest.stat().pages > arrived.pages + 1024, "the guest to have checked its pages")
    eventually(lambda: guest.stat().answers > arrived.answers + 8, "the guest to have checked its devices")
    after = guest.stat()
    assert (after.boot, guest.ask("audit")) == (before.boot, "ok 0 0 0")
    assert cluster.json("migration", "list")[0]["tally"]["regrowths"] > 0
    assert after.blocks > before.blocks
    assert guest.ask("read 7") == "ok 12345"
    cluster.run("vm", "stop", "busy")
    qemu_img("check", cluster.dir / "storage/images" / disk)


def test_a_guest_stops_starts_and_restarts_and_keeps_what_it_has_synced(cluster, disk):
    guest = Guest(cluster, "db", "--disk", disk)
    assert guest.ask("write 1 11") == "ok"
    assert "has not stopped" in cluster.run("vm", "start", "db", status=4).stderr

    # It goes on while its agent is away, and dies with its watchdog.
    boot = guest.stat().boot
    cluster.restart("host-0")
    assert guest.stat().boot == boot
    [watchdog] = cluster.vm_processes("host-0")
    [first_qemu] = guest.qemu_pids()
    os.kill(watchdog, signal.SIGKILL)
    eventually(lambda: guest.shown()["started_from"] == "restart", "the guest to be reported as restarted")
    assert first_qemu not in guest.qemu_pids() and len(guest.qemu_pids()) == 1
    assert guest.ask("read 1") == "ok 11"

    assert cluster.json("vm", "stop", "db")[0]["state"] == "STOPPED"
    assert not guest.qemu_pids() and not cluster.json("vm", "list", "--down")
    cluster.run("drain", "host-0")
    assert guest.shown()["state"] == "STOPPED" and guest.shown()["host"] != "host-0"

    cluster.run("vm", "start", "db")
    eventually(lambda: guest.shown()["started_from"] == "boot", "the guest to be reported as booted")
    assert guest.ask("read 1") == "ok 11"
    typed = "echo the answer is $((6 * 7))\n"
    eventually(lambda: "the answer is 42" in cluster.run("vm", "console", "db", input=typed).stdout, "the console")

    # A guest that switches itself off stays off, even if no agent sees it do so.
    host = guest.shown()["host"]
    cluster.kill(host)
    cluster.run("vm", "console", "db", "--run-dir", cluster.dir / host / "run", input="poweroff -f\n")
    eventually(lambda: not guest.qemu_pids(), "QEMU to exit")
    cluster.start(host)
    cluster.await_state("vm", "db", "STOPPED")
    assert not guest.qemu_pids()

    cluster.run("vm", "start", "db")
    assert cluster.json("vm", "stop", "db", "--force")[0]["state"] == "STOPPED"
    assert not guest.qemu_pids()


@contextlib.contextmanager
def held_in_handover(cluster, vm, host):
    """From host-0 to host-1, with no second attempt. The agent stays stopped."""
    give_test_points(cluster, host)
    with held(cluster, vm, "host-1", host, "handover") as migration:
        os.kill(cluster.program(host)["pid"], signal.SIGSTOP)
        # It need only be stored. A stopped agent cannot confirm it.
        with cluster.background("migration", "cancel", migration, "--no-wait"):
            eventually(lambda: "CancelMigration" in cluster.run("audit").stdout, "the cancel to be stored")
        yield migration


def kill_controllers(cluster):
    for folder in cluster.dir.glob("controller-*"):
        cluster.kill(folder.name)


def move_without_controllers(cluster, guest):
    """The guest runs on host-1, and the store has yet to hear of that."""
    give_test_points(cluster, "host-1")
    with held(cluster, guest.name, "host-1", "host-1", "handover"), cluster.paused("host-1"):
        kill_controllers(cluster)
    assert guest.ask("write 1 11", host="host-1") == "ok"


def test_a_source_never_resumes_if_its_destination_has_run_the_guest(cluster, disk):
    guest = Guest(cluster, "db", "--disk", disk)
    boot = guest.stat().boot
    move_without_controllers(cluster, guest)
    cluster.crash("host-1")
    cluster.start_only(*(folder.name for folder in cluster.dir.glob("controller-*")))
    cluster.fence("host-1")
    eventually(lambda: guest.shown()["started_from"] == "restart", "the guest to be reported as restarted")
    assert guest.stat().boot != boot and guest.ask("read 1") == "ok 11"
    assert len(guest.qemu_pids()) == 1


@pytest.mark.parametrize("then", ["fenced", "back with nothing"])
@pytest.mark.parametrize("holder", ["host-0", "host-1"])
def test_a_source_resumes_if_its_destinations_host_dies_before_it_runs_the_guest(cluster, disk, holder, then):
    guest = Guest(cluster, "db", "--disk", disk, settings=BUSY)
    assert guest.ask("write 1 11") == "ok"
    boot = guest.stat().boot
    with held_in_handover(cluster, "db", holder) as migration:
        cluster.crash("host-1")
    os.kill(cluster.program("host-0")["pid"], signal.SIGCONT)
    if then == "fenced":
        cluster.fence("host-1")
    else:
        shutil.rmtree(cluster.dir / "host-1/run")
        cluster.start("host-1")
    cluster.await_state("migration", migration, "FAILED")
    assert (guest.shown()["host"], guest.stat().boot) == ("host-0", boot)
    assert (guest.ask("read 1"), guest.ask("audit")) == ("ok 11", "ok 0 0 0")
    assert len(guest.qemu_pids()) == 1


def test_a_source_resumes_if_its_destinations_qemu_hangs_as_the_grant_arrives(cluster):
    guest = Guest(cluster, "db")
    boot = guest.stat().boot
    with held_in_handover(cluster, "db", "host-1") as migration:
        [qemu] = set(guest.qemu_pids()) & set(cluster.processes("host-1"))
        os.kill(qemu, signal.SIGSTOP)
    os.kill(cluster.program("host-1")["pid"], signal.SIGCONT)
    cluster.await_state("migration", migration, "FAILED")
    assert (guest.shown()["host"], guest.stat().boot) == ("host-0", boot)


def test_a_guest_that_switches_itself_off_before_its_move_is_recorded_stays_off(cluster, disk):
    guest = Guest(cluster, "db", "--disk", disk)
    guest.stat()
    move_without_controllers(cluster, guest)
    cluster.run("vm", "console", "db", "--run-dir", cluster.dir / "host-1/run", input="poweroff -f\n")
    eventually(lambda: not cluster.vm_processes("host-1"), "the guest's processes to exit")
    cluster.crash("host-1")
    cluster.run("up")
    cluster.await_state("vm", "db", "STOPPED")
    eventually(lambda: not cluster.json("migration", "list", "--state", "running"), "its migration to end")
    assert not guest.qemu_pids()
    cluster.run("vm", "start", "db")
    assert guest.ask("read 1") == "ok 11"


@pytest.mark.parametrize("host", ["host-0", "host-1"])
def test_a_source_resumes_if_an_agent_dies_and_the_destination_never_ran_the_guest(cluster, disk, host):
    guest = Guest(cluster, "db", "--disk", disk, settings=BUSY)
    boot = guest.stat().boot
    with held_in_handover(cluster, "db", host) as migration:
        cluster.kill(host)
    cluster.start(host)
    cluster.await_state("migration", migration, "FAILED")
    assert guest.ask("write 1 11") == "ok"
    stat = guest.stat()
    assert (guest.shown()["host"], stat.boot, stat.bad_pages, stat.bad_blocks) == ("host-0", boot, 0, 0)


def test_a_guest_whose_memory_is_compared_does_not_run_where_a_page_was_dropped(cluster):
    guest = Guest(cluster, "db", "--compare-memory")
    boot = guest.stat().boot
    give_test_points(cluster, "host-0")
    with held(cluster, "db", "host-1", "host-0", "paused") as migration:
        [watchdog] = cluster.vm_processes("host-1")
        [file] = (each for each in Path(f"/proc/{watchdog}/fd").iterdir() if "guest-memory" in str(each.resolve()))
        with open(file, "r+b") as memory:
            # This is Linux's code, which is sent only once.
            eventually(lambda: any(os.pread(memory.fileno(), 4096, 2**24)), "the page to have been loaded")
            os.pwrite(memory.fileno(), bytes(4096), 2**24)
    ended = cluster.await_state("migration", migration, "COMPLETED", "FAILED")
    assert "checksum_mismatch" in "".join(log.read_text() for log in cluster.dir.glob("host-*/log"))
    assert ended["state"] == "FAILED" or ended["attempts"] > 1
    assert guest.stat().boot == boot


def test_a_connection_to_a_guest_outlasts_its_migrations(images):
    with own_network("br0", "192.0.2.1/24"), Cluster("--images", images, "--bridge", "br0") as cluster:
        guest = Guest(cluster, "web", "--nic", "br0", settings="address=192.0.2.2/24")
        guest.stat()
        answers, done = [], threading.Event()

        def talk(connection):
            while not done.wait(0.005):
                print(f"write 1 {len(answers)}\nread 1", file=connection, flush=True)
                answers.append(connection.readline() + connection.readline())

        with socket.create_connection(("192.0.2.2", 7), PATIENCE_S) as connection:
            client = threading.Thread(target=talk, args=[connection.makefile("rw")])
            client.start()
            try:
                for host in ("host-1", "host-2"):
                    cluster.run("migrate", "web", "--to", host, *PATIENT)
                    eventually(lambda so_far=len(answers): len(answers) > so_far + 1, "the guest to answer")
            finally:
                done.set()
                client.join()
        assert answers == [f"ok\nok {number}\n" for number in range(len(answers))]

        # A guest goes only where its bridge is.
        cluster.set_flag("host-0", "--bridge", "br1")
        cluster.restart("host-0")
        assert "bridge:br0" in cluster.run("migrate", "web", "--to", "host-0", status=4).stderr
        cluster.run("vm", "delete", "web")
        assert not [name for _, name in socket.if_nameindex() if name.startswith("baton")]


def test_a_guests_address_moves_only_with_the_grant_and_it_may_then_reset_its_nic(images):
    def port():
        entries = json.loads(subprocess.check_output(["bridge", "-json", "fdb", "show", "br", "br0"]))
        return next((entry["ifname"] for entry in entries if entry["mac"] == mac), None)

    mac = "02:00:00:00:00:02"
    with own_network("br0", "192.0.2.1/24"), Cluster("--images", images, "--bridge", "br0") as cluster:
        guest = Guest(cluster, "web", "--nic", f"br0,mac={mac}", settings="address=192.0.2.2/24")
        guest.stat()
        sources_port = eventually(port, "the bridge to learn the guest's address")
        give_test_points(cluster, "host-0")
        with held(cluster, "web", "host-1", "host-0", "handover") as migration:
            assert port() == sources_port
        cluster.await_state("migration", migration, "COMPLETED")
        assert port() not in (None, sources_port)
        guest.type("poweroff -f")
        cluster.await_state("vm", "web", "STOPPED")


def test_a_guest_that_cannot_run_is_told_why_and_harms_no_other(start_cluster, images, disk):
    cluster = start_cluster("--images", images, "--hosts", 1)
    cluster.run("vm", "create", "simulated", *SMALL)
    cluster.run("vm", "create", "owner", "--disk", disk, "--memory", "32MiB")
    cluster.run("vm", "stop", "owner", "--force")
    qemu_img("create", "-f", "qcow2", "-b", disk, "-F", "qcow2", images / "overlay.qcow2")
    qemu_img("create", "-f", "qcow2", images / "disguised.img", "1M")
    (images / "text").write_text("not a kernel")

    refused = {
        ("--backend", "qemu"): "needs a --disk or a --kernel",
        ("--disk", "../certs"): "cannot name an image",
        ("--disk", disk, "--cpu", "qemu64,level=4"): "is not a CPU flag",
        ("--disk", disk, "--count", 2): "create each by itself",
        ("--disk", disk, "--nic", "br0,mac=01:00:00:00:00:00"): "not a unicast MAC address",
        ("--disk", disk, "--nic", "a-very-long-bridge"): "15 characters at most",
        ("--disk", disk, "--backend", "simulated"): 'only for the backend "qemu"',
    }
    for flags, why in refused.items():
        assert why in cluster.run("vm", "create", "bad", *flags, status=2).stderr
    assert "[cpu:host]" in cluster.run("vm", "create", "bad", "--disk", disk, "--cpu", "host", status=4).stderr
    assert "simulated" in cluster.run("vm", "stop", "simulated", status=4).stderr

    failing = {
        "missing": (("--disk", "missing.raw"), "there is no image missing.raw"),
        "thief": (("--disk", disk), "belongs to VM owner"),
        "reader": (("--disk", f"{disk},readonly"), "belongs to VM owner"),
        "overlay": (("--disk", "overlay.qcow2"), "needs a backing file"),
        "disguised": (("--disk", "disguised.img"), "must end in .qcow2"),
        "text": (("--kernel", "text"), "QEMU has exited: "),
    }
    for name, (flags, _) in failing.items():
        cluster.run("vm", "create", name, *flags, "--memory", "32MiB", "--no-wait")
    for name, (_, why) in failing.items():
        assert why in cluster.await_state("vm", name, "FAILED")["waiting_for"]
    assert cluster.json("vm", "stop", "missing")[0]["state"] == "STOPPED"
    cluster.run("vm", "write", "simulated", 1, 1)
    cluster.run("vm", "start", "owner")


def test_a_host_without_qemu_offers_no_real_guests_and_says_why(start_cluster, images):
    cluster = start_cluster("--images", images, "--hosts", 1)
    assert cluster.json("host", "show", "host-0")["spec"]["backends"] == ["simulated", "qemu"]
    cluster.restart("host-0", environment={"PATH": str(images)})
    assert "install QEMU 10" in (cluster.dir / "host-0/log").read_text()
    assert "backend qemu" in cluster.run("vm", "create", "web", "--kernel", "kernel", status=4).stderr


def test_a_guest_may_reboot_shut_down_or_lose_its_power_while_it_migrates(cluster, images):
    (images / "header.raw").write_bytes(bytes(2**22))
    guest = Guest(cluster, "db", "--disk", "header.raw", "--compare-memory")

    def while_it_moves(act, outcome):
        boot, source = guest.stat().boot, guest.shown()["host"]
        cluster.run("host", "set", source, "--cap", "2Mbit/s")
        name = cluster.json("migrate", "db", "--no-wait", "--pause-budget", "20s", "--deadline", "2h")["name"]
        progress = lambda: cluster.json("migration", "show", name).get("progress", {})
        eventually(lambda: int(progress().get("tally", {}).get("sent_bytes", 0)), "its memory to be on its way")
        act(boot)
        cluster.run("host", "set", source, "--cap", 0)
        cluster.await_state("migration", name, outcome)

    def reboot(boot):
        guest.type("reboot -f")
        eventually(lambda: guest.stat().boot != boot, "the guest to boot again")

    def power_off(_):
        guest.type("poweroff -f")
        cluster.await_state("vm", "db", "STOPPED")

    # The guest makes its raw disk look like qcow2, which must not keep it from moving.
    assert guest.ask(f"write 0 {int.from_bytes(b'QFI' + bytes([0xfb]), 'little')}") == "ok"
    while_it_moves(reboot, "COMPLETED")
    eventually(lambda: guest.shown()["started_from"] == "migration", "the guest to be reported as migrated")

    while_it_moves(power_off, "RELOCATED")
    assert guest.shown()["state"] == "STOPPED"
    cluster.run("vm", "start", "db")

    while_it_moves(lambda _: cluster.run("vm", "stop", "db", "--force"), "RELOCATED")
    assert guest.shown()["state"] == "STOPPED"
    eventually(lambda: not guest.qemu_pids(), "every QEMU to have gone")
    assert "checksum_mismatch" not in "".join(log.read_text() for log in cluster.dir.glob("host-*/log"))


def test_no_page_differs_in_many_migrations_of_busy_guests(cluster, images):
    guests = []
    for number in range(4):
        qemu_img("create", "-f", "qcow2", images / f"soak-{number}.qcow2", "8M")
        regrowth = {"bytes": 65536, "on": "PAUSE", "chance": 0.3, "times": 1}
        devices = {"count": 1, "model": "a1", "initial_bytes": 65536, "state_bytes": 2**20, "can_regrow": True}
        qemu = {"kernel": "kernel", "initrd": "initrd", "vcpus": 1 + number % 2, "compare_memory": True}
        qemu["command_line"] = f"{BOOT} fill=32 hot=16 dirty=20480 disk_load=1 devices=1"
        qemu["disks"] = [{"image": f"soak-{number}.qcow2"}]
        devices["behaviour"] = {"load_ms": 20, "regrow": [regrowth]}
        spec = {"memory_bytes": 2**27, "backend": "qemu", "qemu": qemu, "devices": [devices]}
        Api(cluster).CreateVm(name=f"soak-{number}", spec=spec)
        guests.append(Guest.existing(cluster, f"soak-{number}"))

    def move_again_and_again(guest):
        boot = guest.stat().boot
        count = int(os.environ.get("BATON_REAL_MIGRATIONS", 100)) // len(guests)
        migrations = [cluster.json("migrate", guest.name, *PATIENT) for _ in range(count)]
        assert (guest.ask("audit"), guest.stat().boot) == ("ok 0 0 0", boot)
        return migrations

    with ThreadPoolExecutor() as pool:
        migrations = sum(pool.map(move_again_and_again, guests), [])
    # A migration may be reported before its source's count has come.
    undone = sum(migration.get("tally", {}).get("pauses_undone", 0) for migration in migrations)
    retried = sum(migration["attempts"] - 1 for migration in migrations)
    print(f"{len(migrations)} migrations, {undone} undone pauses, {retried} attempts lost")
    assert undone > 0
    assert "checksum_mismatch" not in "".join(log.read_text() for log in cluster.dir.glob("host-*/log"))


@pytest.mark.parametrize("victim", ["qemu-system-x86_64", "baton-qemu"])
@pytest.mark.parametrize("role", ["source", "destination"])
def test_no_synced_write_is_lost_when_a_guests_process_is_killed_in_any_phase(cluster, disk, role, victim):
    give_test_points(cluster, "host-0", "host-1", "host-2")
    guest = Guest(cluster, "db", "--disk", disk, settings=BUSY)
    holders = {"precopy": role, "paused": "source", "handover": role, "cleanup": role}
    for value, (phase, holder) in enumerate(holders.items(), start=1):
        assert guest.ask(f"write {value} {value}") == "ok"
        boot, source = guest.stat().boot, guest.shown()["host"]
        hosts = {"source": source, "destination": "host-1" if source == "host-0" else "host-0"}
        with held(cluster, "db", hosts["destination"], hosts[holder], phase) as migration:
            for pid, command in cluster.processes(hosts[role]).items():
                if command[0].endswith(victim):
                    os.kill(pid, signal.SIGKILL)
            eventually(lambda: not cluster.vm_processes(hosts[role]) or holder != role, "its processes to have gone")
        cluster.await_state("migration", migration, "COMPLETED", "FAILED")
        cluster.await_state("vm", "db", "RUNNING")
        assert [guest.ask(f"read {slot}") for slot in range(1, value + 1)] == [f"ok {n}" for n in range(1, value + 1)]
        assert guest.ask("audit") == "ok 0 0 0"
        eventually(lambda: len(guest.qemu_pids()) == 1, "one QEMU to be left")
        restarts = phase in ("precopy", "paused") if role == "source" else phase == "cleanup"
        assert (guest.stat().boot != boot) == restarts, phase
    cluster.run("vm", "stop", "db")
    qemu_img("check", "-r", "leaks", cluster.dir / "storage/images" / disk)
