"""The power fails while a member joins, just after a key was erased, and the leader's disk is lost. The joiner has the best log, the third disk
bears it out, and it begins to found the store. Then it is killed and restarted. Its log now ends in a later founding than the third disk's, which
therefore is no witness any more, and the store waits for --accept-data-loss. No bit goes bad. With --control the founder is left alone. Needs
python3-grpcio."""

import os
import shutil
import signal
import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS


def start_with_a_paused_supervisor(c, member):
    c.start(member)
    deadline = time.monotonic() + 60
    while not c.etcd_pid(member):
        assert time.monotonic() < deadline, "the member has not started its etcd"
        time.sleep(0.001)
    time.sleep(0.005)
    os.kill(c.program(member)["pid"], signal.SIGSTOP)


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.cut_power("controller-0")
        c.put_keys("store-0", 10200)
        leader = c.leader()
        joiner, third = (each for each in MEMBERS if each != leader)
        c.cut_power(joiner)
        start_with_a_paused_supervisor(c, joiner)
        c.await_members()
        time.sleep(1)
        c.cut_power(third)
        assert c.ask(leader, "KV/DeleteRange", pb(f1="key-2"))
        time.sleep(1)
        c.cut_power(leader, joiner)
        shutil.rmtree(c.data(leader))
        c.start(leader, third)
        if not CONTROL:
            start_with_a_paused_supervisor(c, joiner)
            time.sleep(2)
            c.cut_power(joiner)
        c.start(joiner)
        waits = lambda: c.log(joiner, "no other disk is recent enough")
        assert wait(lambda: waits() or all(map(c.status, MEMBERS)), 60)
        print(*c.log(joiner, '"message"')[-5:], sep="\n")
        return waits()


finish(main)
