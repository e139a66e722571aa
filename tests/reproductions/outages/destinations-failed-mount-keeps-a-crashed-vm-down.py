"""The mount of a migration's destination turns read-only in precopy, once the source has claimed a simulated VM for both ends.
The VM's process on the source then dies. The destination drops its copy, which never ran, but cannot write that end, and so does
not report it. The VM is `in_doubt`, and down, until that other host's mount is mended, though its own host's is sound and both
agents are up. With --control the mount stays writable."""

import os
import signal
from pathlib import Path

from rig.failing_mounts import CONTROL, Mounts
from rig.cluster import finish, wait

# It needs a throttle, so the source claims well before it could pause.
VM = """memory_mib = 4
[[vms.devices]]
initial_mib = 0.1
load_ms = 900
[[vms.devices.regrow]]
mib = 0.1
every_ms = 20
"""


def claim_names(c, vm, host):
    claims = [each for each in Path(c.dir, "storage", "vms", vm).iterdir() if each.name.isdigit()]
    return f'"{host}"' in max(claims, key=lambda each: int(each.name)).read_text()


def main():
    with Mounts("--hosts", 3) as c:
        c.give_own_mounts("host-1")
        vm = c.create("db", "host-0", VM)
        pid = c.vm_pid("host-0", vm)
        c.begin(vm, "--to", "host-1", "--deadline", "40s")
        assert wait(lambda: claim_names(c, vm, "host-1"), 25)
        if not CONTROL:
            c.remount("ro", "host-1")
        assert c.runners(vm) == ["host-0"]
        os.kill(pid, signal.SIGKILL)
        assert wait(lambda: not os.path.exists(f"/proc/{pid}/fd/0"), 10)
        runs = wait(lambda: c.runners(vm), 25)
        c.say("vm", "show", vm)
        if not runs:
            c.say("host", "list")
            c.remount("rw", "host-1")
            print("once host-1's mount is mended, it runs on", wait(lambda: c.runners(vm), 15))
        return not runs


finish(main)
