"""An agent starts while no controller serves, and its data disk stops answering before one does. When it is welcomed, its main thread
reads the cluster's id from that disk, and waits for ever. The host's guests confirm no write, and cannot be moved off it.
With --control, the disk hangs just after the welcome. Needs root, for namespaces of its own, and /dev/fuse."""

import ctypes
import time

from rig.cluster import wait
from rig.data_path import in_own_network
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        writes = lambda: c.managed_write("host-0", "db", 2, 222)
        c.stop("controller-0")
        c.restart("host-0")
        assert wait(lambda: len(c.log("host-0", '"serving"')) == 2, 20)
        if CONTROL:
            c.start("controller-0")
            assert wait(writes, 30)
        # A file system that nobody serves: whoever touches it waits, until this descriptor is closed.
        data, disk = c.dir + "/host-0/data", open("/dev/fuse", "r+b", buffering=0)
        options = f"fd={disk.fileno()},rootmode=40000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"hung", data.encode(), b"fuse", 0, options.encode()) == 0
        try:
            if not CONTROL:
                c.start("controller-0")
            time.sleep(3)
            served = wait(writes, 30)
            c.say("host", "list")
            print("a write was confirmed:", served)
            return not served
        finally:
            disk.close()
            ctypes.CDLL(None).umount2(data.encode(), 2)


in_own_network(main)
