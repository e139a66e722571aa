"""A destination with 256 MiB available refuses a VM of 512 MiB, as it should. It then accepts a VM of 5 MiB whose device may
one day regrow by 1 GiB, and at once allocates that whole GiB, though the device never regrows. The check for room leaves
regrowth out, and the allocation does not. On a real host the kernel would then kill something: perhaps another tenant's VM.
Needs root: the destination runs in a mount namespace of its own, in which /proc/meminfo gives that figure.
With `--control`, the device may regrow by 1 MiB."""

import json
import os
import sys

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome

AVAILABLE_MIB = 256


def mib_held_by(pid):
    """In the memory files that a VM's process shares with its devices."""
    files = [f"/proc/{pid}/fd/{fd}" for fd in os.listdir(f"/proc/{pid}/fd")]
    return sum(os.stat(file).st_blocks for file in files if "memfd:" in os.readlink(file)) // 2048


def main():
    with Lab("--hosts", 2) as c:
        with open(c.top + "/meminfo", "w") as meminfo:
            meminfo.write(
                f"MemTotal: {AVAILABLE_MIB << 11} kB\nMemAvailable: {AVAILABLE_MIB << 10} kB\nSwapFree: 0 kB\n"
            )
        state = c.state()
        program = next(p for p in state["programs"] if p["name"] == "host-1")
        program["command"] = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount --bind {meminfo.name} /proc/meminfo && exec "$@"',
            "-",
            *program["command"],
        ]
        json.dump(state, open(c.dir + "/cluster.json", "w"))
        c.restart_agent("host-1")

        large = c.create("large", "host-0", "memory_mib = 512\nzero_fraction = 0.99")
        end = c.await_end(c.begin(large, "--deadline", "2s"), 20)
        print("512 MiB of memory:", outcome(end))
        assert end["failure"]["reason"] == "REASON_NO_CAPACITY"

        regrowth = 1 if "--control" in sys.argv else 1024
        small = c.create(
            "small", "host-0", f"memory_mib = 4\n[[vms.devices]]\n[[vms.devices.regrow]]\nmib = {regrowth}\nchance = 0"
        )
        print(f"on its source, the small VM holds {mib_held_by(c.vm_pid('host-0', small))} MiB")
        end = c.await_end(c.begin(small, "--deadline", "10s"), 20)
        print("the small VM:", outcome(end))
        if end["state"] != "COMPLETED":
            assert end["failure"]["reason"] == "REASON_NO_CAPACITY"
            return False
        held = lambda: mib_held_by(c.vm_pid("host-1", small))
        wait(lambda: held() >= regrowth, 10)
        print(f"on the destination, which had {AVAILABLE_MIB} MiB available, it holds {held()} MiB")
        return held() > AVAILABLE_MIB


finish(main)
