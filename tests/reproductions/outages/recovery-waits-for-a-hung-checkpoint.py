"""A host's data disk stops answering, and then one of its VMs dies. The new process waits for ever to open a checkpoint, although
the journal is all that it needs. The VM stays down, and a drain cannot move it to a host that is well.
With --control, the disk answers every request with an error instead. Needs root, for namespaces of its own, and /dev/fuse."""

import ctypes
import os
import signal

from rig.cluster import wait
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
            os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
            resumed = wait(lambda: c.serves("db", 1, 111), 30)
            c.say("vm", "show", "db")
            c.run("drain", "host-0", "--deadline", "10s", "--no-wait")
            moved = wait(lambda: c.runners("db") not in ([], ["host-0"]) and c.serves("db", 1, 111), 30)
            c.say("drain", "list")
            print(f"resumed: {resumed}; moved by a drain: {moved}")
            return not resumed
        finally:
            disk.close()
            ctypes.CDLL(None).umount2(data.encode(), 2)


in_own_network(main)
