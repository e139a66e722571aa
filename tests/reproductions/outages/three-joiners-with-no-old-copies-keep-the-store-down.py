"""As in three-joiners-keep-the-store-down, but the first two members have lost their disks, so no old copy bears out their new ones.
They must stop joining each other, so that the store can be founded. Needs python3-grpcio."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS, Stores


class Joiners(Stores):
    status_name = "baton-store-admin"

    def join_at(self, member, moment):
        time.sleep(max(0, moment - time.monotonic()))
        self.start(member)
        assert wait(lambda: self.etcd_pid(member), 60), "the member has not joined"
        self.await_members()


def main():
    with Joiners("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        put = lambda address=c.addresses()[0]: c.store_call(address, "KV/Put", pb(f1="age"))
        assert wait(put, 30)
        with ThreadPoolExecutor(16) as pool:  # The leader then sends a joiner a snapshot.
            list(pool.map(lambda _: put(), range(10200)))

        c.cut_power("store-0")
        shutil.rmtree(c.data("store-0"))
        assert wait(lambda: c.status("store-1") and c.status("store-2"), 30)
        os.kill(c.program("store-2")["pid"], signal.SIGSTOP)
        c.start("store-0")
        deadline = time.monotonic() + 60
        while not c.etcd_pid("store-0"):
            assert time.monotonic() < deadline, "the member has not joined"
            time.sleep(0.001)
        joined = time.monotonic()
        c.cut_power("store-1")
        shutil.rmtree(c.data("store-1"))
        c.join_at("store-1", joined + 2)
        c.cut_power("store-2")
        time.sleep(max(0, joined + 11.5 - time.monotonic()))
        c.start("store-2")
        began = time.monotonic()
        confirms = wait(lambda: any(map(put, c.addresses())), 120)
        for member in MEMBERS:
            print(*c.log(member, '"message"')[-10:], sep="\n")
        print(f"waited {time.monotonic() - began:.0f} s for a write")
        return not confirms


finish(main)
