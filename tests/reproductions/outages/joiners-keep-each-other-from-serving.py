"""A member of three restarts, and has caught up with the two others. Before it has compared its copy, one of them is paused and the
other restarts, and joins through it. Then the paused one dies. Two members of three now have a leader and every write, but each waits
to compare its copy with a member that serves, and none is left. They give up their identities, and wait for the third. With --control the
first has compared its copy by then. Needs python3-grpcio."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


class Joiners(Stores):
    status_name = "baton-store-admin"


def main():
    with Joiners("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        put = lambda: c.store_call(c.addresses()[0], "KV/Put", pb(f1="age"))
        assert wait(put, 30)
        with ThreadPoolExecutor(16) as pool:  # The leader then sends a joiner a snapshot.
            list(pool.map(lambda _: put(), range(10200)))

        c.cut_power("store-0")
        assert wait(lambda: c.status("store-1") and c.status("store-2"), 30)
        os.kill(c.program("store-2")["pid"], signal.SIGSTOP)  # Its etcd goes on.
        c.start("store-0")
        deadline = time.monotonic() + 60
        while not c.etcd_pid("store-0"):
            assert time.monotonic() < deadline, "the member has not joined"
            time.sleep(0.001)
        if CONTROL:
            assert wait(lambda: len(c.log("store-0", '"message":"serving"')) == 2, 30)
        c.cut_power("store-1")
        c.start("store-1")
        assert wait(lambda: c.etcd_pid("store-1"), 30)
        c.await_members()
        c.cut_power("store-2")
        confirms = wait(put, 60)
        for member in MEMBERS[:2]:
            print(*c.log(member, '"message"')[-7:], sep="\n")
        return not confirms


finish(main)
