"""A host's data disk, which holds only checkpoints, stops answering, and the host is drained. The first VM to leave has its checkpoint
deleted by the agent's one cleaning thread, which hangs there. That thread also reports every VM's exit. So although all the VMs
move and their old processes end, the host is never safe to reboot and a VM that has left it cannot be
deleted. A host whose disk has failed is meant to be drained. With `--control`, the disk answers every request with an error instead.
Needs root, for network and mount namespaces of its own, and /dev/fuse."""

import ctypes
import sys

from rig.cluster import wait
from rig.data_path import in_own_network
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "web", "--count", 3, "--on", "host-0", *SMALL)
        c.run("vm", "write", "web-0", 1, 111)
        # A file system that nobody serves: whoever touches it waits, until this descriptor is closed.
        data, disk = c.dir + "/host-0/data", open("/dev/fuse", "r+b", buffering=0)
        options = f"fd={disk.fileno()},rootmode=40000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"hung", data.encode(), b"fuse", 0, options.encode()) == 0
        try:
            if sys.argv[1:] == ["--control"]:
                disk.close()
            c.run("drain", "host-0", "--no-wait")
            assert wait(lambda: all(c.runners(f"web-{number}") == ["host-1"] for number in range(3)), 30)
            safe = c.run("host", "safe-to-reboot", "host-0", "--wait", "30s", check=False)
            print((safe.stdout + safe.stderr).strip())
            c.run("vm", "delete", "web-1", "--no-wait", check=False)
            deleted = wait(lambda: c.run("vm", "show", "web-1", check=False).returncode == 3, 15)
            c.say("vm", "list")
            return safe.returncode != 0 or not deleted
        finally:
            disk.close()
            ctypes.CDLL(None).umount2(data.encode(), 2)


in_own_network(main)
