"""A store of one member has lost its database file, and still has its whole log. The operator accepts the loss, as the runbook says.
The founder fails on the missing file, and starts over for ever, though etcd could build it again. With --control the file stays. Needs
python3-grpcio."""

import os
import subprocess

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1) as c:
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 20)
        assert call("KV/Put", pb(f1="key", f2="confirmed"))
        c.cut_power("store-0")
        if not CONTROL:
            os.remove(c.data("store-0") + "/live/member/snap/db")
        subprocess.run(c.program("store-0")["command"] + ["--accept-data-loss"], check=True)
        c.start("store-0")
        answer = call("KV/Range", pb(f1="key"))
        print(*c.log("store-0", '"message"')[-4:], sep="\n")
        return b"confirmed" not in (answer or b"")


finish(main)
