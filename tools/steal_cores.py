"""Runs a command while imitating a virtual machine whose cores are being taken away (journal/short-turns.md).

    python3 tools/steal_cores.py [--seed N] COMMAND...

The agents and VMs among the command's descendants are dealt into groups, as if each group shared a core.
Devices go with their VM, which would take a device that is stopped alone for a hung one.
Each group is stopped and continued on its own random schedule. The exit status is the command's.
"""

import argparse
import contextlib
import heapq
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

# A new process runs undisturbed for up to this long.
SCAN_EVERY_S = 0.5


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--groups", type=int, default=16)
    parser.add_argument("--share", type=float, default=0.27, help="of the time that each group is stopped")
    parser.add_argument("--mean-ms", type=float, default=40, help="of one stop")
    parser.add_argument("--longest-ms", type=float, default=140, help="of one stop")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if not arguments.command or not 0 < arguments.share < 1:
        parser.error("give a command, and a share between 0 and 1")
    return arguments


def descendants(pid):
    """Yields each one with its parent."""
    children = []
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            children += map(int, (task / "children").read_text().split())
    for child in children:
        yield child, pid
        yield from descendants(child)


def program_of(pid):
    return Path(f"/proc/{pid}/comm").read_text().strip()


class Victims:
    """Holds a pidfd for each process, so that a signal never reaches another that has taken over its number."""

    def __init__(self, groups):
        self._groups = [{} for _ in range(groups)]
        self._lock = threading.Lock()

    def scan(self, root):
        for pid, parent in descendants(root):
            with contextlib.suppress(OSError):
                is_device = program_of(parent) == "baton-vm"
                group = self._groups[(parent if is_device else pid) % len(self._groups)]
                if pid not in group and (is_device or program_of(pid) in ("baton-host", "baton-vm")):
                    descriptor = os.pidfd_open(pid)
                    with self._lock:
                        group[pid] = descriptor

    def send(self, number, signal_number):
        group = self._groups[number]
        with self._lock:
            # A VM was found before its devices. It is stopped before them, and continued after them.
            for pid, descriptor in list(group.items())[:: 1 if signal_number == signal.SIGSTOP else -1]:
                try:
                    signal.pidfd_send_signal(descriptor, signal_number)
                except ProcessLookupError:
                    os.close(group.pop(pid))


def keep_scanning(victims, command):
    while command.returncode is None:
        victims.scan(command.pid)
        time.sleep(SCAN_EVERY_S)


def steal(victims, command, arguments):
    """Returns the length of every stop, which is more than was drawn if this process itself ran late."""
    chance = random.Random(arguments.seed)
    mean_stop_s = arguments.mean_ms / 1000
    mean_run_s = mean_stop_s * (1 - arguments.share) / arguments.share
    due = [(time.monotonic(), group) for group in range(arguments.groups)]
    stopped_at, stops = {}, []
    while command.poll() is None:
        at, group = heapq.heappop(due)
        time.sleep(max(at - time.monotonic(), 0))
        now = time.monotonic()
        if group in stopped_at:
            victims.send(group, signal.SIGCONT)
            stops.append(now - stopped_at.pop(group))
            length_s = chance.expovariate(1 / mean_run_s)
        else:
            victims.send(group, signal.SIGSTOP)
            stopped_at[group] = now
            length_s = min(chance.expovariate(1 / mean_stop_s), arguments.longest_ms / 1000)
        heapq.heappush(due, (now + length_s, group))
    return stops


def main():
    arguments = parse_arguments()
    victims = Victims(arguments.groups)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with subprocess.Popen(arguments.command) as command:
        # On a busy machine the stops keep to their schedule only with real-time priority, above that of a pause.
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(3))
        threading.Thread(target=keep_scanning, args=(victims, command), daemon=True).start()
        try:
            stops = steal(victims, command, arguments)
        finally:
            for group in range(arguments.groups):
                victims.send(group, signal.SIGCONT)
            command.terminate()
    if stops:
        print(
            f"{len(stops)} stops of {1000 * sum(stops) / len(stops):.0f} ms on average, {1000 * max(stops):.0f} at most"
        )
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
