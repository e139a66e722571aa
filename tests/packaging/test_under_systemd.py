"""What the services tell systemd and logind. The test stands in for both, on sockets of its own."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import sys

import dbus
import pytest

from support.cluster import PATIENCE_S, SMALL, eventually


@contextlib.contextmanager
def notified_start(cluster, name, monkeypatch):
    """Starts a stopped program as systemd would, and yields a function that waits for it to say that it is ready."""
    path = str(cluster.dir / f"{name}.notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notify:
        notify.bind(path)
        # Only the main process counts, and etcd speaks too.
        notify.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        with monkeypatch.context() as patch:
            patch.setenv("NOTIFY_SOCKET", path)
            cluster.start_only(name)

        def is_ready(within_s=PATIENCE_S):
            while select.select([notify], [], [], within_s)[0]:
                said, [(_, _, sender)], *_ = notify.recvmsg(100, 100)
                if int.from_bytes(sender[:4], sys.byteorder) == cluster.program(name)["pid"]:
                    return said == b"READY=1"
            return False

        yield is_ready


@pytest.mark.parametrize("name", ["controller-0", "host-0", "store-0"])
def test_each_service_says_when_it_is_ready(cluster, name, monkeypatch):
    cluster.kill(name, signal.SIGTERM)
    with notified_start(cluster, name, monkeypatch) as is_ready:
        assert is_ready()


def test_a_member_of_a_serving_store_is_ready_only_once_it_serves(start_cluster, monkeypatch):
    cluster = start_cluster("--store-members", "3")
    cluster.kill("store-0", signal.SIGTERM)
    ip, port = cluster.flag("controller-0", "--store").split(",")[0].split(":")
    # This succeeds only once the other two have a leader.
    cluster.run("host", "cordon", "host-0", "--reason", "a write", "--timeout", "2m")
    with notified_start(cluster, "store-0", monkeypatch) as is_ready:
        assert is_ready()
        socket.create_connection((ip, int(port))).close()


def test_a_member_that_hears_nothing_from_the_others_is_ready_only_once_it_serves(start_cluster, monkeypatch):
    cluster = start_cluster("--store-members", "3")
    log = cluster.dir / "store-0/log"
    eventually(lambda: '"message":"serving"' in log.read_text(), "the member to serve")
    cluster.kill("store-0", signal.SIGTERM)
    cluster.run("host", "cordon", "host-0", "--reason", "a write", "--timeout", "2m")
    earlier = len(log.read_text())
    with contextlib.ExitStack() as started:
        # Their etcds go on serving.
        with contextlib.ExitStack() as silence:
            for name in ("store-1", "store-2"):
                os.kill(cluster.program(name)["pid"], signal.SIGSTOP)
                silence.callback(os.kill, cluster.program(name)["pid"], signal.SIGCONT)
            is_ready = started.enter_context(notified_start(cluster, "store-0", monkeypatch))
            eventually(lambda: "needs this member" in log.read_text()[earlier:], "the member to miss the others")
            assert not is_ready(within_s=0)
        assert is_ready()
        assert '"message":"joining"' in log.read_text()[earlier:]


def test_the_first_member_to_start_does_not_wait_for_the_others(start_cluster, monkeypatch):
    cluster = start_cluster("--store-members", "3")
    for number in range(3):
        cluster.kill(f"store-{number}", signal.SIGTERM)
    with notified_start(cluster, "store-0", monkeypatch) as is_ready:
        assert is_ready()


@pytest.fixture
def logind(tmp_path, monkeypatch):
    with contextlib.ExitStack() as undo:

        def start(*command):
            process = undo.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            undo.callback(process.kill)
            return process

        daemon = start("dbus-daemon", "--session", "--print-address", f"--address=unix:abstract={os.urandom(8).hex()}")
        address = daemon.stdout.readline().strip()
        monkeypatch.setenv("DBUS_SYSTEM_BUS_ADDRESS", address)
        start(sys.executable, "-m", "dbusmock", "--template", "logind", "--logfile", tmp_path / "log")
        bus = dbus.bus.BusConnection(address)
        undo.callback(bus.close)
        eventually(lambda: bus.name_has_owner("org.freedesktop.login1"), "logind")
        yield dbus.Interface(
            bus.get_object("org.freedesktop.login1", "/org/freedesktop/login1"), "org.freedesktop.login1.Manager"
        )


def test_a_host_holds_up_a_shutdown_until_it_has_been_drained(cluster, logind, monkeypatch):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.kill("host-0", signal.SIGTERM)
    with notified_start(cluster, "host-0", monkeypatch):
        [(what, who, _, mode, *_)] = eventually(logind.ListInhibitors, "the agent's lock")
        assert (what, who, mode) == ("shutdown", "baton-host", "block")
        cluster.run("drain", "host-0")
        eventually(lambda: not logind.ListInhibitors(), "the lock to be released")
