"""A member's disk has room for two copies of the store, as docs/install.md asks, so it can restart. One rebuild is cut short. The
half-made copy stays on the disk, the member now asks for room for a third, and stays out for good, although joining would
begin by deleting that copy. The sizes are scaled down: with the documented 18 GiB and a database near its quota, it takes
a copy that got past 2 GiB. With --control the rebuild is not cut short. Needs root, for one tmpfs in a mount namespace of its own."""

import os
import shutil
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.store_members import Stores

if os.environ.get("OWN_MOUNTS") is None:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.cut_power("store-2")
        c.small_disk(c.data("store-2"), "340m")
        free = lambda: shutil.disk_usage(c.data("store-2")).free >> 20
        for _ in range(2):
            c.start("store-2")
            c.await_members()
            time.sleep(1)
            print(f"store-2 has restarted, and serves; {free()} MiB are free")
            c.cut_power("store-2")

        if "--control" not in sys.argv:
            c.start("store-2")
            end = time.monotonic() + 20
            while not c.etcd_pid("store-2"):
                assert time.monotonic() < end, "it starts no etcd"
                time.sleep(0.001)
            os.kill(c.program("store-2")["pid"], signal.SIGSTOP)  # A copy this small is otherwise done in a moment.
            wait(lambda: free() < 120, 5)
            time.sleep(1)
            c.cut_power("store-2")
            print(f"its power fails while it makes its second copy; {free()} MiB are free")
        c.start("store-2")
        serves = wait(lambda: c.status("store-2"), 40)
        print("store-2", "serves" if serves else "has not joined after 40 s:", *c.log("store-2", "stays out")[-1:])
        return not serves


finish(main)
