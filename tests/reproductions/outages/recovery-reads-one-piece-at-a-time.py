"""A VM of 512 MiB dies, and each read of its host's data disk takes 80 ms. That is too little for the checkpoint to be given up, and its
2,048 pieces are read one after another. The VM is down for minutes, although its journal would bring it back in a second. With
--control each read takes 3 s, so the checkpoint is given up. Needs root, for namespaces of its own, and /dev/fuse."""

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
        c.set_flag("host-0", "--checkpoint-rate", "1000000000")
        c.restart_agent("host-0")
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "512MiB")
        data = c.dir + "/host-0/data"
        assert wait(lambda: os.path.exists(data + "/db.checkpoint"), 60)
        time.sleep(1)
        c.run("vm", "write", "db", 1, 111)
        contents, disk = open(data + "/db.checkpoint", "rb").read(), os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={disk},rootmode=40000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"slow", data.encode(), b"fuse", 0, options.encode()) == 0
        delay = 3 if CONTROL else 0.08
        threading.Thread(target=serve, args=(disk, "db.checkpoint", contents, delay), daemon=True).start()
        try:
            os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
            began = time.monotonic()
            is_back = wait(lambda: c.serves("db", 1, 111), 60)
            print(f"after {time.monotonic() - began:.1f} s it is", "back" if is_back else "still down")
            return not is_back
        finally:
            # This fails whatever is waiting for it.
            ctypes.CDLL(None).umount2(data.encode(), 3)


in_own_network(main)
