"""One machine of the fleet (a host, a controller or a store member) as a set of processes.

Its program starts a session, and everything that it starts stays in that session, so the node's processes are the
members of its sessions. A program that has ended is left as a zombie, so that its session's number is never reused.
"""

import asyncio
import collections
import contextlib
import math
import os
import re
import signal
import subprocess
import time

from . import instruments, linux
from .cores import confined_to


class Census:
    """Every process, by session, at one moment."""

    def __init__(self):
        self._members = collections.defaultdict(list)
        for pid in linux.pids():
            try:
                self._members[os.getsid(pid)].append(pid)
            except OSError:
                pass

    def of(self, node):
        return [pid for session in node.sessions for pid in self._members[session]]

    def of_vm(self, node, vm):
        """The name of the program of each of that VM's processes on the node, by pid."""
        commands = {pid: linux.read_proc(pid, "cmdline") for pid in self.of(node)}
        return {
            pid: os.path.basename(command.partition("\0")[0])
            for pid, command in commands.items()
            if f"\0--vm\0{vm}\0" in command
        }


class Node:
    def __init__(self, name, role, command, *, network, log, disk, run_dir=None, clock=None, libraries=(), cores=None):
        self.name = name
        self.role = role
        self.disk = disk
        self.run_dir = run_dir
        self.log = log
        # A WallClock, or None if it has the machine's.
        self.clock = clock
        # The faults that now hold it, by kind.
        self.faults = collections.Counter()
        # It was destroyed long enough ago for an operator to replace it.
        self.written_off = False
        self._command = [str(word) for word in command]
        preloaded = [*libraries, clock.library] if clock else libraries
        self._environment = (clock.environment if clock else {}) | instruments.preloading(preloaded)
        self._network = network
        self._cores = cores or os.sched_getaffinity(0)
        self._programs = []
        # The processes that are stopped one by one, each with the number of faults that hold it.
        self._hung = collections.Counter()
        self._meant_to_run = False
        self._orphans_cpu_s = 0.0

    @property
    def sessions(self):
        return [program.pid for program in self._programs]

    def start(self):
        """Does nothing if its program is running."""
        if self._meant_to_run:
            return
        with open(self.log, "ab") as log, self._network.entered(self.name), confined_to(self._cores):
            self._programs.append(
                subprocess.Popen(
                    self._command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env=os.environ | self._environment,
                )
            )
        self._meant_to_run = True

    def run_once(self, *flags):
        """Runs its program with flags that make it exit."""
        linux.run_tool(*self._command, *flags)

    def unexpected_exit(self):
        """In words, if its program has ended without being killed from here."""
        ended = self._meant_to_run and _ended(self.sessions[-1])
        if not ended:
            return None
        return f"status {ended.si_status}" if ended.si_code == os.CLD_EXITED else signal.Signals(ended.si_status).name

    def freeze(self):
        """Stops every process, those that are being started included, so that none sees another go."""
        frozen = set()
        fresh = self.sessions[-1:]
        while fresh:
            _signal(fresh, signal.SIGSTOP)
            frozen.update(fresh)
            fresh = [pid for pid in Census().of(self) if pid not in frozen]
        return frozen

    def thaw(self):
        _signal([pid for pid in Census().of(self) if not self._hung[pid]], signal.SIGCONT)

    def hang(self, pid):
        self._hung[pid] += 1
        _signal([pid], signal.SIGSTOP)

    def wake(self, pid):
        """Undoes one `hang`. The process may be long gone, or its whole node may be paused."""
        self._hung[pid] -= 1
        if not (self._hung[pid] or self.faults["pause"]) and pid in Census().of(self):
            _signal([pid], signal.SIGCONT)

    @contextlib.contextmanager
    def killing(self, pid):
        """Meanwhile that process does nothing more, and no other can have seen it go."""
        _signal([pid], signal.SIGSTOP)
        yield
        _signal([pid], signal.SIGKILL)

    def kill_program(self):
        self._meant_to_run = False
        _signal(self.sessions[-1:], signal.SIGKILL)

    def kill(self, frozen):
        # The program goes last: the kernel wakes a stopped process group when it is orphaned.
        _signal(frozen.difference(self.sessions), signal.SIGKILL)
        self.kill_program()

    async def program_gone(self):
        while self.sessions and not self._meant_to_run and not _ended(self.sessions[-1]):
            await asyncio.sleep(0.005)

    async def all_gone(self):
        await self.program_gone()
        while others := self.reap_orphans(Census()):
            _signal(others, signal.SIGKILL)
            await asyncio.sleep(0.01)

    def reap_orphans(self, census):
        """Returns the processes, other than its programs, that are left."""
        left = []
        for pid in set(census.of(self)).difference(self.sessions):
            try:
                reaped, _, usage = os.wait4(pid, os.WNOHANG)
            except ChildProcessError:
                reaped = False
            if reaped:
                self._orphans_cpu_s += usage.ru_utime + usage.ru_stime
            else:
                left.append(pid)
        return left

    def cpu_s(self, census, ignoring_last_s=-math.inf):
        """All that its processes have used, the dead included; perhaps without those that have only just started."""
        total = self._orphans_cpu_s
        started_before = time.clock_gettime(time.CLOCK_BOOTTIME) - ignoring_last_s
        for pid in census.of(self):
            with contextlib.suppress(OSError):
                if (process := linux.process(pid)) and process.started_by < started_before:
                    total += linux.cpu_s(pid) + process.reaped_children_cpu_s
        return total

    def rss_mib(self):
        """Its program's own memory. VM state is shared memory, which this leaves out."""
        status = linux.read_proc(self.sessions[-1], "status") if self._programs else ""
        return sum(map(int, re.findall(r"Rss(?:Anon|File):\s*(\d+)", status))) / 1024


def _ended(pid):
    return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)


def _signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
