"""A VM dies, and its host's data disk hangs in the first read of its checkpoint, which no signal ends. The VM resumes from its journal,
and the host is drained. The VM moves, but its old process never ends, so the host is never safe to reboot. With --control, the
read takes only 3 s. Needs root, for namespaces of its own, and /dev/fuse."""

import ctypes
import os
import signal
import threading
import time

from rig.cluster import wait
from rig.data_path import in_own_network
from rig.lost_records import CONTROL, Fleet
from rig.slow_disk import serve


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "48MiB")
        data = c.dir + "/host-0/data"
        assert wait(lambda: os.path.exists(data + "/db.checkpoint"), 60)
        time.sleep(1)
        c.run("vm", "write", "db", 1, 111)
        contents, disk = open(data + "/db.checkpoint", "rb").read(), os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={disk},rootmode=40000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"slow", data.encode(), b"fuse", 0, options.encode()) == 0
        threading.Thread(
            target=serve, args=(disk, "db.checkpoint", contents, 3 if CONTROL else 300), daemon=True
        ).start()
        try:
            os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
            assert wait(lambda: c.serves("db", 1, 111), 40)
            c.run("drain", "host-0", "--no-wait")
            assert wait(lambda: c.runners("db") not in ([], ["host-0"]), 30)
            safe = c.run("host", "safe-to-reboot", "host-0", "--wait", "30s", check=False)
            print((safe.stdout + safe.stderr).strip())
            return safe.returncode != 0
        finally:
            # This fails whatever is waiting for it.
            ctypes.CDLL(None).umount2(data.encode(), 3)


in_own_network(main)
