"""A VM was created on a host that joined after the backup, and whose data disk hangs. Its agent is up, confirms the guest's writes, and calls
at once after the restore. It is told to start again, which on such a disk takes 9 s. Baton waits only 7 s, and keeps no note of the call. So
the VM's name is given out again, and two VMs run under it. With --recover the VM has moved there since the backup, and `vm recover` runs it
twice. With --control, the disk does not hang. Needs root, for a mount namespace and a loop device."""

import subprocess
import sys
import time

from rig.data_path import in_own_network, sh
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

CREATE = "--recover" not in sys.argv


def main():
    with Fleet("--hosts", 3) as c:
        image, disk = c.top + "/image", c.top + "/disk"
        sh("truncate", "-s", "100M", image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "--mkdir", "-o", "loop", image, disk)
        c.undo.append(lambda: subprocess.run(["umount", "--lazy", disk]))
        if not CREATE:
            c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.add_host("host-3")
        c.set_flag("host-3", "--data-dir", disk)
        c.set_flag("host-3", "--checkpoint-rate", "0")
        c.restart_agent("host-3")
        c.run(*(("vm", "create", "db", *SMALL, "--on") if CREATE else ("migrate", "db", "--to")), "host-3")
        if not CONTROL:
            sh("fsfreeze", "--freeze", disk)
        try:
            c.run("vm", "create", "other", "--on", "host-1", *SMALL)
            time.sleep(3)
            assert c.guest("host-3/run", "db", "write 1 111") == "ok"
            c.restore("backup")
            command = ("vm", "create", "db", *SMALL) if CREATE else ("vm", "recover", "db")
            print("accepted:", c.accepts_before_up("host-3", command))
            c.await_host("host-3", "UP")
            print(*c.log("host-3", '"run_unknown"')[-1:], *c.log("host-3", '"attached"')[-1:], sep="\n")
            c.say("vm", "list")
            return c.runs_twice("db", 3)
        finally:
            if not CONTROL:
                sh("fsfreeze", "--unfreeze", disk)


in_own_network(main)
