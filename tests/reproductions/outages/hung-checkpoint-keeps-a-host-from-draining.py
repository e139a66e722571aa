"""A host's data disk hangs as a real one does, so that whoever writes to it cannot be killed. A VM begins a checkpoint, and the host is
drained. The VM moves, but its old process never ends, so the host is never safe to reboot, and the VM cannot be deleted. With
--control, the disk hangs just the same, but the host writes no checkpoints. Needs root, for a mount namespace and a loop device."""

import os
import subprocess

from rig.cluster import wait
from rig.data_path import in_own_network, sh
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        image, disk = c.top + "/image", c.top + "/disk"
        sh("truncate", "-s", "100M", image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "--mkdir", "-o", "loop", image, disk)
        c.undo.append(lambda: subprocess.run(["umount", "--lazy", disk]))
        c.set_flag("host-0", "--data-dir", disk)
        if CONTROL:
            c.set_flag("host-0", "--checkpoint-rate", "0")
        c.restart_agent("host-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        sh("fsfreeze", "--freeze", disk)
        try:
            pid = c.vm_pid("host-0", "db")
            wait(lambda: len(os.listdir(f"/proc/{pid}/task")) > 1, 10)  # A checkpoint has begun.
            c.run("drain", "host-0", "--no-wait")
            assert wait(lambda: c.runners("db") not in ([], ["host-0"]), 30)
            safe = c.run("host", "safe-to-reboot", "host-0", "--wait", "30s", check=False)
            print((safe.stdout + safe.stderr).strip())
            c.say("drain", "list")
            c.run("vm", "delete", "db", "--no-wait", check=False)
            deleted = wait(lambda: c.run("vm", "show", "db", check=False).returncode == 3, 15)
            c.say("vm", "list")
            return safe.returncode != 0 or not deleted
        finally:
            sh("fsfreeze", "--unfreeze", disk)


in_own_network(main)
