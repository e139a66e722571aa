"""A device on the source enters an endless loop in precopy. A guest that writes to it stands still for 30 s, until the device
is called hung, though it may lose only a second in a migration. With `--control`, nothing spins."""

import ctypes
import json
import os
import sys
import time

from rig.cluster import finish, wait
from rig.data_path import keep_history
from rig.migration_probe import Lab, outcome

TIMED = True
PEEKUSER, POKETEXT, ATTACH, DETACH = 3, 4, 16, 17
INSTRUCTION_POINTER = 16 * 8
JUMP_TO_ITSELF = 0xFEEB
ANY_CHILD = 0x40000000


def make_it_spin(pid):
    ptrace = ctypes.CDLL(None).ptrace
    ptrace.argtypes, ptrace.restype = [ctypes.c_long] * 4, ctypes.c_long
    assert ptrace(ATTACH, pid, 0, 0) == 0, "the device cannot be traced"
    os.waitpid(pid, ANY_CHILD)
    assert ptrace(POKETEXT, pid, ptrace(PEEKUSER, pid, INSTRUCTION_POINTER, 0), JUMP_TO_ITSELF) == 0
    ptrace(DETACH, pid, 0, 0)


def main():
    with Lab("--hosts", 2) as c:
        keep_history(c, "host-0")
        vm = c.create(
            "db",
            "host-0",
            "memory_mib = 16\ndirty_mib_s = 50\n[[vms.devices]]\nstate_mib = 1\ndirty_mib_s = 1\nload_ms = 30000",
        )
        (device,) = c.device_pids("host-0", vm)
        migration = c.begin(vm)
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 30)

        def step():
            """An audit would wait for the device, but the history has the step of each write."""
            assert c.guest("host-0/run", vm, "write 1 1", 30) == "ok"
            return [e for e in map(json.loads, open(c.top + "/history")) if e["ev"] == "input"][-1]

        before = step()
        if "--control" not in sys.argv:
            make_it_spin(device)
        time.sleep(5)
        after = step()
        lost = after["t"] - before["t"] - (after["step"] - before["step"]) / 1000
        print(f"in 5 s the guest lost {lost:.2f} s;", outcome(c.migration(migration)))
        return lost > 1


finish(main)
