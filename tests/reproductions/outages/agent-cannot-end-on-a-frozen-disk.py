"""A host's data disk hangs as a real one does, so that whoever writes to it cannot be killed. Its agent is restarted, as an upgrade
does. The thread that keeps the store's position hangs, so the old process never ends, and keeps the run directory's lock. No agent can
start: the host's guests confirm no write, and cannot be moved off it. With --restore nobody restarts the agent: the store is restored,
and the agent hangs as it starts itself again. With --control, the disk hangs just the same, but the agent is left alone.
Needs root, for a mount namespace and a loop device."""

import os
import signal
import subprocess
import sys
import time

from rig.cluster import alive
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
        c.set_flag("host-0", "--checkpoint-rate", "0")
        c.restart_agent("host-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.restart_agent("host-0")  # A run that the backup does not know.
        sh("fsfreeze", "--freeze", disk)
        try:
            c.run("vm", "create", "other", "--on", "host-1", *SMALL)
            time.sleep(3)
            assert c.guest("host-0/run", "db", "write 1 111") == "ok"
            if "--restore" in sys.argv:
                c.restore("backup")
            elif not CONTROL:
                os.kill(c.program("host-0")["pid"], signal.SIGTERM)
                time.sleep(8)
                os.kill(c.program("host-0")["pid"], signal.SIGKILL)
                c.start("host-0")
            end = time.monotonic() + 25
            while not (served := c.managed_write("host-0", "db", 2, 222)) and time.monotonic() < end:
                if not alive(c.program("host-0")["pid"]):
                    c.start("host-0")  # As a service manager would.
            c.say("host", "list")
            print(*c.log("host-0", "baton-host:")[-1:], "\na write was confirmed:", served)
            return not served
        finally:
            sh("fsfreeze", "--unfreeze", disk)


in_own_network(main)
