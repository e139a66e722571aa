"""Real Linux guests on a test's cluster: the small one of scripts/build-guest."""

import collections
import contextlib
import ctypes
import functools
import os
import re
import shutil
import socket
import subprocess
import uuid

import pytest
from workload import REPOSITORY

from support.cluster import PATIENCE_S, PROGRAMS, eventually

BOOT = "console=ttyS0 quiet mitigations=off cryptomgr.notests no_timer_check tsc=reliable"
# The emulated guests of many tests may share a few cores.
PATIENT = ("--pause-budget", "20s", "--deadline", "10m")
Stat = collections.namedtuple("Stat", "boot pages bad_pages blocks bad_blocks answers bad_answers")


@functools.cache
def obstacle():
    """Why this machine cannot run the guest, if it cannot."""
    for command in ([PROGRAMS / "baton-qemu", "--check"], [REPOSITORY / "scripts/build-guest"]):
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode != 0:
            return f"real guests cannot run here: {done.stdout.strip()[-300:]}"
    return None


def fill_with_images(folder):
    if obstacle():
        pytest.skip(obstacle())
    for name in ("kernel", "initrd"):
        shutil.copy(REPOSITORY / "build/guest" / name, folder)
    return folder


def qemu_img(*arguments):
    subprocess.run(["qemu-img", *map(str, arguments)], check=True, capture_output=True)


@contextlib.contextmanager
def own_network(bridge, address):
    """Puts this thread, and all that it starts, in a new network namespace that has a bridge."""
    clone_newnet = 0x40000000
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as before:
        if not os.access("/dev/net/tun", os.W_OK) or libc.unshare(clone_newnet) != 0:
            pytest.skip("this needs root, for a network namespace and a tap")
        try:
            commands = (
                f"link set lo up\nlink add {bridge} address 02:00:00:00:00:01 up type bridge\n"
                f"address add {address} dev {bridge}"
            )
            subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
            yield
        finally:
            libc.setns(before.fileno(), clone_newnet)


@contextlib.contextmanager
def held(cluster, vm, to, host, phase, *settings):
    """Begins to move a VM, and yields while the agent of that host, which has test points, stands at the phase."""
    points = cluster.dir / "points"
    (points / "runner.sock").unlink(missing_ok=True)
    (points / f"{host}-{phase}").touch()
    with socket.create_server(str(points / "runner.sock"), family=socket.AF_UNIX) as runner:
        runner.settimeout(PATIENCE_S)
        migration = cluster.json("migrate", vm, "--to", to, "--no-wait", *(settings or PATIENT))["name"]
        with runner.accept()[0]:
            yield migration


@contextlib.contextmanager
def copying(cluster, vm):
    """Yields while a migration from host-0 is well into its first pass, and cannot end."""
    cluster.run("host", "set", "host-0", "--cap", "4Mbit/s")
    name = cluster.json("migrate", vm, "--no-wait", *PATIENT)["name"]
    sent = lambda: int(
        cluster.json("migration", "show", name).get("progress", {}).get("tally", {}).get("sent_bytes", 0)
    )
    eventually(lambda: sent() > 2**20, "the copy to be under way")
    yield name
    cluster.run("host", "set", "host-0", "--cap", 0)


def give_test_points(cluster, *hosts):
    (cluster.dir / "points").mkdir()
    for host in hosts:
        cluster.restart(host, "--test-points", str(cluster.dir / "points"))


class Guest:
    def __init__(self, cluster, name, *flags, settings="", memory="128MiB"):
        self.cluster, self.name = cluster, name
        images = ("--kernel", "kernel", "--initrd", "initrd", "--append", f"{BOOT} {settings}")
        cluster.run("vm", "create", name, "--on", "host-0", "--memory", memory, *images, *flags)

    @classmethod
    def existing(cls, cluster, name):
        guest = cls.__new__(cls)
        guest.cluster, guest.name = cluster, name
        return guest

    def shown(self):
        return self.cluster.json("vm", "show", self.name)

    def ask(self, request, host=None):
        """Has the shell on its console put a request to baton-guest. Waits for both to have started."""
        return eventually(lambda: self._try_to_ask(request, host), f"{self.name} to answer {request}")

    def answers(self):
        return bool(self._try_to_ask("stat", None))

    def type(self, command):
        """Its shell must have started. Its process may be of 0.3.0, and its agent may be away."""
        run_dir = self.cluster.dir / self.shown()["host"] / "run"
        self.cluster.run("vm", "console", self.name, "--run-dir", run_dir, input=f"{command}\n")

    def begin(self, command):
        """Returns a function that waits for the command to end, on any host, and says whether it succeeded."""
        tag = uuid.uuid4().hex[:8]
        self.type(f"{command}; echo {tag}:$?")

        def status():
            with contextlib.suppress(FileNotFoundError):
                return re.search(rf"{tag}:(\d)".encode(), self.console_log().read_bytes())

        return lambda: eventually(status, command)[1] == b"0"

    def succeeds(self, command):
        return self.begin(command)()

    def load_more_drivers(self, *devices):
        """Those of virtio-scsi and virtio-serial. Waits for these files in /dev."""
        self.stat()
        await_devices = f"until (cd /dev; ls {' '.join(devices)}); do sleep 0.1; done"
        assert self.succeeds(f"for module in /modules/*.more; do insmod $module; done; {await_devices}")

    def console_log(self):
        return self.cluster.dir / self.shown()["host"] / "run" / self.name / "console.log"

    def stat(self):
        return Stat(*map(int, self.ask("stat").split()[1:]))

    def qemu_pids(self):
        marker = f"guest={self.name},debug-threads=on"
        return [pid for pid, command in self.cluster.processes().items() if marker in command]

    def _try_to_ask(self, request, host):
        tag = uuid.uuid4().hex[:8]
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as console:
            console.settimeout(PATIENCE_S / 8)
            console.connect(str(self.cluster.dir / (host or self.shown()["host"]) / "run" / self.name / "console.sock"))
            # What is typed before the shell has started is lost in part, so it is typed again when one starts.
            line = f"\necho {tag}:$(echo {request} | nc 127.0.0.1 7)=\n".encode()
            console.sendall(line)
            heard = b""
            while more := console.recv(4096):
                heard += more
                if answer := re.search(rf"{tag}:([a-z0-9 ]*)=", heard.decode(errors="replace")):
                    return answer[1]
                if b"built-in shell" in heard:
                    heard = heard.replace(b"built-in shell", b"")
                    console.sendall(line)
        return None
