"""As in joiner-copies-a-bad-erasure, but the member is only paused. It falls so far behind that it is sent the leader's database, and
since it has not joined, it compares that with nothing. The wrong key is gone from its copy. With --control no bit goes bad. Needs
python3-grpcio."""

import os
import signal

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.cut_power("controller-0")
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 30)
        leader = c.leader()
        paused = next(member for member in MEMBERS if member != leader)
        etcd = c.etcd_pid(paused)
        os.kill(etcd, signal.SIGSTOP)
        # More than its connection and the leader's log will hold for it.
        c.erase_a_key(leader, 16000)
        c.spoil_the_erasure(leader)
        os.kill(etcd, signal.SIGCONT)
        revision = c.status(leader)["revision"]
        caught_up = lambda: (c.status(paused) or {}).get("revision") == revision
        assert wait(lambda: caught_up() or c.log(paused, "is not sound"), 90), "it has not caught up"
        wait(lambda: c.log(paused, "is not sound"), 15)
        # A controller does this every 30 s. It takes the bad record out of the leader's database.
        assert c.ask(leader, "KV/Put", pb(f1="age"))
        assert c.ask(leader, "KV/Compact", pb(f1=wait(lambda: c.status(leader), 30)["revision"]))
        return not c.all_have_the_other_key()


finish(main)
