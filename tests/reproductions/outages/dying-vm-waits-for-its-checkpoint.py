"""A host's data disk stops answering while a VM writes a checkpoint, and then the VM's device dies. The VM's process should exit, so
that the VM can resume from its journal. But it first waits for the thread that writes. It stays listed as running, and answers nobody.
With --control, the disk answers every request with an error instead. Needs root, for namespaces of its own, and /dev/fuse."""

import ctypes
import os
import signal

from rig.cluster import alive, wait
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
            pid = c.vm_pid("host-0", "db")
            wait(lambda: len(os.listdir(f"/proc/{pid}/task")) > 1, 10)  # A checkpoint has begun.
            os.kill(int(open(f"/proc/{pid}/task/{pid}/children").read().split()[0]), signal.SIGKILL)
            ended = wait(lambda: not alive(pid), 30)
            c.say("vm", "list")
            print(f"the process has ended: {ended}; the guest says:", c.guest("host-0/run", "db", "stat"))
            return not ended
        finally:
            disk.close()
            ctypes.CDLL(None).umount2(data.encode(), 2)


in_own_network(main)
