"""The system calls that Python 3.11 lacks, and network namespaces as objects."""

import contextlib
import ctypes
import os
import subprocess

from .. import CannotRun

NEW_MOUNTS = 0x00020000
NEW_PIDS = 0x20000000
NEW_NETWORK = 0x40000000

_libc = ctypes.CDLL(None, use_errno=True)


def _call(name, *arguments):
    if getattr(_libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def unshare(flags):
    _call("unshare", flags)


def signal_on_parent_death(number):
    _call("prctl", 1, ctypes.c_ulong(number), 0, 0, 0)


def adopt_orphans():
    _call("prctl", 36, ctypes.c_ulong(1), 0, 0, 0)


def sync_filesystem(descriptor):
    _call("syncfs", descriptor)


def pids():
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def read_proc(pid, name):
    """Empty if the process has gone."""
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read(8192).decode(errors="replace")
    except (FileNotFoundError, ProcessLookupError):
        return ""


def stat_fields(pid):
    """The fields of /proc/PID/stat from the third on, so that field n of proc(5) is at n - 3."""
    return read_proc(pid, "stat").rpartition(")")[2].split()


def available_memory():
    with open("/proc/meminfo") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("MemAvailable")) * 1024


def cpu_ticks():
    """The whole machine's, so far: busy, and in all."""
    with open("/proc/stat") as file:
        ticks = [int(field) for field in file.readline().split()[1:9]]
    return sum(ticks) - ticks[3] - ticks[4], sum(ticks)


def run_tool(*command, lines=()):
    try:
        result = subprocess.run(command, input="".join(f"{line}\n" for line in lines), text=True, capture_output=True)
    except FileNotFoundError as error:
        raise CannotRun(f"{command[0]} is missing; run scripts/install workload") from error
    if result.returncode != 0:
        raise CannotRun(f"`{' '.join(map(str, command))}` failed on this machine: {result.stderr.strip()}")


class Namespace:
    """A network namespace with no name: it lasts only as long as this process, or one started in it."""

    def __init__(self):
        """The calling thread's."""
        self._descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    @classmethod
    def create(cls):
        with _returning():
            unshare(NEW_NETWORK)
            return cls()

    @contextlib.contextmanager
    def entered(self):
        """Sockets and processes that this thread makes meanwhile belong to it. Never `await` in here."""
        with _returning():
            _call("setns", self._descriptor, NEW_NETWORK)
            yield

    def batch(self, tool, lines):
        if lines:
            with self.entered():
                run_tool(tool, "-batch", "-", lines=lines)


@contextlib.contextmanager
def _returning():
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    try:
        yield
    finally:
        _call("setns", home, NEW_NETWORK)
        os.close(home)
