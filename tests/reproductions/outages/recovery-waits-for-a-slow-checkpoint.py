"""A host's data disk is failing, and takes a second for each read. One of its VMs dies. No read is slow enough to be given up, so the
new process reads its whole checkpoint, which takes minutes, although its journal would bring it back at once.
With --control each read takes 3 s, and the VM is soon back. Needs root, for namespaces of its own, and /dev/fuse."""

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
        threading.Thread(target=serve, args=(disk, "db.checkpoint", contents, 3 if CONTROL else 1), daemon=True).start()
        try:
            os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
            began = time.monotonic()
            resumed = wait(lambda: c.serves("db", 1, 111), 40)
            print(f"resumed: {resumed}, after {time.monotonic() - began:.1f} s")
            c.say("vm", "list")
            return not resumed
        finally:
            # This fails whatever is waiting for it.
            ctypes.CDLL(None).umount2(data.encode(), 3)


in_own_network(main)
