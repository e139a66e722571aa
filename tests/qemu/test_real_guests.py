"""Real Linux guests, under QEMU, on a real cluster."""

import contextlib
import os
import signal
import socket
import threading

import pytest
from support.cluster import PATIENCE_S, SMALL, Cluster, eventually
from support.real_guests import Guest, fill_with_images, own_network, qemu_img

BUSY = "fill=16 hot=4 dirty=2048 disk_load=1"
# The emulated guests of many tests may share a few cores.
PATIENT = ("--pause-budget", "20s", "--deadline", "10m")


@pytest.fixture(scope="module")
def images(tmp_path_factory):
    return fill_with_images(tmp_path_factory.mktemp("images"))


@pytest.fixture
def cluster(images, start_cluster):
    return start_cluster("--images", images)


@pytest.fixture
def disk(images, request):
    name = f"{request.node.originalname[:40]}.qcow2"
    qemu_img("create", "-f", "qcow2", images / name, "8M")
    return name


def test_a_busy_guest_is_drained_with_its_memory_and_its_disk(cluster, disk):
    guest = Guest(cluster, "busy", "--disk", disk, "--vcpus", 2, "--compare-memory", settings=BUSY)
    assert guest.ask("write 7 12345") == "ok"
    before = guest.stat()

    cluster.run("drain", "host-0", *PATIENT)
    shown = guest.shown()
    assert (shown["state"], shown["started_from"]) == ("RUNNING", "migration")
    assert shown["host"] != "host-0" and not cluster.vm_processes("host-0")
    assert len(guest.qemu_pids()) == 1

    arrived = guest.stat()
    # It checks every page that it rewrites, and there are 1,024.
    eventually(lambda: guest.stat().pages > arrived.pages + 1024, "the guest to have checked its pages")
    after = guest.stat()
    assert (after.boot, after.bad_pages, after.bad_blocks) == (before.boot, 0, 0)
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
    """Begins to move a VM from host-0 to host-1, and yields while that host's agent stands at the handover."""
    points = cluster.dir / "points"
    points.mkdir()
    cluster.restart(host, "--test-points", str(points))
    (points / f"{host}-handover").touch()
    with socket.create_server(str(points / "runner.sock"), family=socket.AF_UNIX) as runner:
        runner.settimeout(PATIENCE_S)
        migration = cluster.json("migrate", vm, "--to", "host-1", "--no-wait", *PATIENT)["name"]
        with runner.accept()[0]:
            os.kill(cluster.program(host)["pid"], signal.SIGSTOP)
            cluster.run("migration", "cancel", migration, "--no-wait")
            yield migration


def test_a_source_never_resumes_if_its_destination_may_have_run_the_guest(cluster, disk):
    guest = Guest(cluster, "db", "--disk", disk)
    assert guest.ask("write 1 11") == "ok"
    boot = guest.stat().boot
    with held_in_handover(cluster, "db", "host-1"):
        cluster.crash("host-1")
    cluster.fence("host-1")
    eventually(lambda: guest.shown()["started_from"] == "restart", "the guest to be reported as restarted")
    assert guest.stat().boot != boot and guest.ask("read 1") == "ok 11"
    assert len(guest.qemu_pids()) == 1


def test_a_source_resumes_if_its_destination_never_had_the_grant(cluster, disk):
    guest = Guest(cluster, "db", "--disk", disk, settings=BUSY)
    boot = guest.stat().boot
    with held_in_handover(cluster, "db", "host-0") as migration:
        cluster.kill("host-0")
    cluster.start("host-0")
    cluster.await_state("migration", migration, "FAILED")
    assert guest.ask("write 1 11") == "ok"
    stat = guest.stat()
    assert (guest.shown()["host"], stat.boot, stat.bad_pages, stat.bad_blocks) == ("host-0", boot, 0, 0)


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
        ("--disk", disk, "--cpu", "qemu64,+avx"): "give no options",
        ("--disk", disk, "--count", 2): "create each by itself",
        ("--disk", disk, "--nic", "br0,mac=01:00:00:00:00:00"): "not a unicast MAC address",
        ("--disk", disk, "--backend", "simulated"): 'only for the backend "qemu"',
    }
    for flags, why in refused.items():
        assert why in cluster.run("vm", "create", "bad", *flags, status=2).stderr
    assert "cpu:host" in cluster.run("vm", "create", "bad", "--disk", disk, "--cpu", "host", status=4).stderr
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
