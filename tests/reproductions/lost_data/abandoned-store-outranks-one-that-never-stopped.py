"""Two of the store's three machines hang, and the operator accepts the loss on the third, alone. The two come back and go on serving,
so the operator gives that store up, and the third joins them with an empty disk. Later it comes up on the abandoned disk after a power
cut. It founds the store, without the writes that have been confirmed since. With --control the two are restarted when they come back.
Needs python3-grpcio."""

import os
import shutil
import signal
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
        c.cut_power("controller-0")
        hung = [pid for member in MEMBERS[1:] for pid in (c.program(member)["pid"], c.etcd_pid(member))]
        for pid in hung:
            os.kill(pid, signal.SIGSTOP)
        try:
            c.cut_power("store-0")
            members = c.flag("store-0", "--members")
            c.set_flag("store-0", "--members", members.split(",")[0])
            subprocess.run(c.program("store-0")["command"] + ["--accept-data-loss"], check=True)
            c.start("store-0")
            await_settled(c, "store-0")
            c.cut_power("store-0")
        finally:
            for pid in hung:
                os.kill(pid, signal.SIGCONT)
        if "--control" in sys.argv:
            c.cut_power(*MEMBERS[1:])
            c.start(*MEMBERS[1:])

        os.rename(c.data("store-0"), c.top + "/abandoned")
        c.set_flag("store-0", "--members", members)
        c.start("store-0")
        await_settled(c, *MEMBERS)
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[1], method, request), 30)
        assert call("KV/Put", pb(f1="key", f2="confirmed"))
        c.cut_power(*MEMBERS)

        shutil.rmtree(c.data("store-0"))
        os.rename(c.top + "/abandoned", c.data("store-0"))
        c.start(*MEMBERS)
        c.await_members()
        print("on the disk of store-1:", sorted(os.listdir(c.data("store-1"))))
        return b"confirmed" not in call("KV/Range", pb(f1="key"))


finish(main)
