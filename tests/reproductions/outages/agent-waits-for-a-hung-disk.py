"""A host's data disk stops answering, and then its agent is killed and started again. The new one waits for ever to read the disk,
though it would start with an empty or a failed one. The host's guests confirm no write, and cannot be moved off it.
With --control, the disk answers every request with an error instead. Needs root, for namespaces of its own, and /dev/fuse."""

import ctypes
import os
import signal

from rig.cluster import has_ended, wait
from rig.data_path import in_own_network
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--devices", 1, *SMALL)
        c.run("vm", "write", "db", 1, 111)
        # A file system that nobody serves: whoever touches it waits, until this descriptor is closed.
        data, disk = c.dir + "/host-0/data", open("/dev/fuse", "r+b", buffering=0)
        options = f"fd={disk.fileno()},rootmode=40000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"hung", data.encode(), b"fuse", 0, options.encode()) == 0
        try:
            if CONTROL:
                disk.close()
            os.kill(agent := c.program("host-0")["pid"], signal.SIGKILL)
            assert wait(lambda: has_ended(agent), 40), "the agent cannot be killed"
            c.start("host-0")
            served = wait(lambda: c.guest("host-0/run", "db", "write 2 222") == "ok", 40)
            c.say("host", "list")
            print("a write was confirmed:", served)
            return not served
        finally:
            disk.close()
            ctypes.CDLL(None).umount2(data.encode(), 2)


in_own_network(main)
