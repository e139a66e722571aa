"""A member falls so far behind that it is sent the leader's database, in which the record of an erasure has gone bad. Its etcd answers clients from
that copy before its supervisor has compared it, and says that a confirmed key is absent. The supervisor is paused here, so that the moment lasts.
With --control no bit goes bad. Needs python3-grpcio."""

import os
import signal

from rig.cluster import finish, pb, unpb, wait
from rig.lost_write import LostWrite
from rig.store_members import MEMBERS


def main():
    with LostWrite("--hosts", 1, "--store-members", 3) as c:
        c.go_on_without_the_controller()
        leader, lagging, third = c.leader_first()
        try:
            for pid in (c.etcd_pid(lagging), *(c.program(each)["pid"] for each in MEMBERS)):
                os.kill(pid, signal.SIGSTOP)
            c.erase_a_key(leader, 16000)
            # Either may lead by now.
            for member in (leader, third):
                c.spoil_the_erasure(member)
            os.kill(c.etcd_pid(lagging), signal.SIGCONT)
            answer = wait(lambda: c.store_call(c.addresses()[MEMBERS.index(lagging)], "KV/Range", pb(f1="key-3")), 30)
            print("it answers", answer and unpb(answer))
            return bool(answer) and b"confirmed" not in answer
        finally:
            c.cut_power(*MEMBERS)


finish(main)
