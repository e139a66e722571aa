"""Runs a function so that nothing it starts or makes can outlive it, however it or its caller ends.

    caller -> keeper -> worker -> the fleet

The keeper has a session of its own, so a signal to the caller's group misses it. It adopts every orphan, and when
the worker or the caller ends it kills them all and removes the scratch directories. An isolated worker also has its
own network and mounts, and its keeper is process 1 of a new pid namespace, so the kernel would do most of that even
if the keeper were killed.
"""

import contextlib
import os
import resource
import shutil
import signal
import sys
import tempfile
import traceback
from dataclasses import dataclass
from pathlib import Path

from .. import CannotRun
from . import linux, privileges

INTERRUPTED = 130
_STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP}


@dataclass(frozen=True)
class Scratch:
    # For what would be on a disk.
    disk: Path
    # For what would be in /run, and for the history: a write inside a pause must never wait for a disk.
    memory: Path

    @property
    def storage(self) -> Path:
        """Beside the nodes' disks. No node's name starts with a dot."""
        return self.disk / ".storage"


def run(work, isolated):
    """Returns the exit status that `work(scratch)` returns."""
    privileges.prepare_machine()
    if isolated:
        try:
            linux.unshare(linux.NEW_PIDS)
        except OSError as error:
            raise CannotRun(f"link caps and faults of links or power need root, for namespaces ({error})") from error
    signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS | {signal.SIGCHLD})
    keeper = _fork(lambda: _keep(work, isolated))
    status = _wait_for(keeper)
    if status is None:
        os.kill(keeper, signal.SIGTERM)
        os.waitpid(keeper, 0)
        return INTERRUPTED
    return status


def _fork(function):
    sys.stdout.flush()
    if pid := os.fork():
        return pid
    status = 1
    try:
        status = function()
    except CannotRun as error:
        print(error, file=sys.stderr)
        status = 2
    except BaseException:
        traceback.print_exc()
    finally:
        with contextlib.suppress(OSError):
            sys.stdout.flush()
        os._exit(status)


def _wait_for(child):
    """Its exit status, or None if this process is told to stop first. Reaps any other child meanwhile."""
    while signal.sigwait(_STOP_SIGNALS | {signal.SIGCHLD}) == signal.SIGCHLD:
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            pid, status = ended
            if pid == child:
                return os.WEXITSTATUS(status) if os.WIFEXITED(status) else 1
    return None


def _keep(work, isolated):
    linux.signal_on_parent_death(signal.SIGTERM)
    linux.adopt_orphans()
    os.setsid()
    roomy = os.access("/dev/shm", os.W_OK) and shutil.disk_usage("/dev/shm").free > 1 << 30
    scratch = Scratch(
        disk=Path(tempfile.mkdtemp(prefix="baton-")),
        memory=Path(tempfile.mkdtemp(prefix="baton-", dir="/dev/shm" if roomy else "/tmp")),
    )
    try:
        status = _wait_for(_fork(lambda: _work(work, scratch, isolated)))
        return INTERRUPTED if status is None else status
    finally:
        _kill_descendants(isolated)
        shutil.rmtree(scratch.disk, ignore_errors=True)
        shutil.rmtree(scratch.memory, ignore_errors=True)


def _work(work, scratch, isolated):
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    linux.adopt_orphans()
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    if isolated:
        linux.unshare(linux.NEW_MOUNTS | linux.NEW_NETWORK)
        linux.run_tool("mount", "--make-rprivate", "/")
        linux.run_tool("mount", "-t", "proc", "proc", "/proc")
    return work(scratch)


def _kill_descendants(isolated):
    with contextlib.suppress(ChildProcessError, ProcessLookupError):
        if isolated and os.getpid() == 1:
            os.kill(-1, signal.SIGKILL)  # From process 1, this reaches just its own pid namespace.
            while True:
                os.wait()
        # Each round's deaths hand this process the next generation.
        while children := linux.children():
            for pid in children:
                os.kill(pid, signal.SIGKILL)
            for pid in children:
                os.waitpid(pid, 0)
