"""The system calls that Python 3.11 lacks, what /proc says, and network namespaces as objects."""

import contextlib
import ctypes
import os
import subprocess
import time
from dataclasses import dataclass

from .. import CannotRun

NEW_MOUNTS = 0x00020000
NEW_PIDS = 0x20000000
NEW_NETWORK = 0x40000000
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")

_libc = ctypes.CDLL(None, use_errno=True)


def _call(name, *arguments):
    if getattr(_libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def unshare(flags):
    _call("unshare", flags)


def signal_on_parent_death(number):
    _call("prctl", _PR_SET_PDEATHSIG, ctypes.c_ulong(number), 0, 0, 0)


def adopt_orphans(adopt=True):
    _call("prctl", _PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(adopt), 0, 0, 0)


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


@dataclass(frozen=True)
class Process:
    parent: int
    # On CLOCK_BOOTTIME, rounded up to a tick.
    started_by: float
    reaped_children_cpu_s: float


def process(pid):
    """None if it has gone."""
    # By their numbers in proc(5). The second, the name, may hold spaces.
    fields = dict(enumerate(read_proc(pid, "stat").rpartition(")")[2].split(), start=3))
    if not fields:
        return None
    return Process(
        parent=int(fields[4]),
        started_by=(int(fields[22]) + 1) / _TICKS_PER_S,
        reaped_children_cpu_s=(int(fields[16]) + int(fields[17])) / _TICKS_PER_S,
    )


def children():
    return [pid for pid in pids() if (found := process(pid)) and found.parent == os.getpid()]


def cpu_s(pid):
    """By the clock that clock_getcpuclockid(3) would name, since /proc rounds to ticks."""
    return time.clock_gettime(~pid << 3 | 2)


def available_memory():
    with open("/proc/meminfo") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("MemAvailable")) * 1024


def cpu_ticks():
    """The whole machine's, so far: busy, and in all."""
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    busy = user + nice + system + irq + softirq + steal
    return busy, busy + idle + iowait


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
