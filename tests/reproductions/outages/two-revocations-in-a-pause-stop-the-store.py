"""As in revocation-beside-a-long-pause-stops-the-store, but the list changes once more while the pause lasts. The member has kept its
identity through the first restart, and gives it up at the second, so the two sound members never serve again. With --control the second
change comes after the pause. Needs python3-grpcio."""

import os
import signal
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        confirms = lambda: wait(lambda: c.store_call(c.addresses()[0], "KV/Put", pb(f1="key")), 30)
        c.cut_power("store-2")
        assert confirms()

        def revoke(serial):
            with open(c.flag("store-0", "--certs") + "/revoked", "a") as revoked:
                print("serial=" + serial, file=revoked)

        paused = c.program("store-1")["pid"], c.etcd_pid("store-1")
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        first = c.etcd_pid("store-0")
        revoke("1234")
        wait(lambda: c.etcd_pid("store-0") not in (first, None), 30)
        if not CONTROL:
            revoke("5678")
        wait(lambda: len(c.log("store-0", '"message":"waiting"')) > 1, 30)
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        if CONTROL:
            assert confirms()
            revoke("5678")
            time.sleep(5)
        confirmed = confirms()
        print(*c.log("store-0", '"message"')[-8:], sep="\n")
        return not confirmed


finish(main)
