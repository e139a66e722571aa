"""One of the store's disks is lost, and another cannot be read, so the operator accepts the loss on the third. The store confirms
writes while the sick member stays out. Then the power fails, the sick disk can be read again, and one member comes up on an old disk.
The two outvote the disk that has the writes. With --control the sick disk can be read, but not written. Needs python3-grpcio."""

import os
import shutil
import subprocess
import sys

from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS, Stores


def await_settled(c, *members):
    c.await_members(*members)
    assert wait(lambda: not any(os.path.exists(c.data(each) + "/settled-commit") for each in members), 30)


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        await_settled(c, *MEMBERS)
        c.cut_power("controller-0", *MEMBERS)
        os.rename(c.data("store-1"), c.top + "/old")
        sick = c.data("store-2")
        os.mkdir(sick + "/draft")  # Nothing can be written.
        if "--control" not in sys.argv:
            os.rename(sick + "/live", c.top + "/sick")
            os.symlink("live", sick + "/live")  # Nor read.
        subprocess.run(c.program("store-0")["command"] + ["--accept-data-loss"], check=True)
        c.start(*MEMBERS)
        await_settled(c, *MEMBERS[:2])
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 30)
        assert call("KV/Put", pb(f1="key", f2="confirmed"))
        c.cut_power(*MEMBERS)

        os.rmdir(sick + "/draft")
        if "--control" not in sys.argv:
            os.remove(sick + "/live")
            os.rename(c.top + "/sick", sick + "/live")
        shutil.rmtree(c.data("store-1"))
        os.rename(c.top + "/old", c.data("store-1"))
        c.start(*MEMBERS)
        if not wait(lambda: all(map(c.status, MEMBERS)), 25):  # One good disk of three founds nothing by itself.
            assert c.log("store-0", "only a minority")
            print("the store waits for an operator")
            return False
        print("on the disk of store-0:", sorted(os.listdir(c.data("store-0"))))
        return b"confirmed" not in call("KV/Range", pb(f1="key"))


finish(main)
