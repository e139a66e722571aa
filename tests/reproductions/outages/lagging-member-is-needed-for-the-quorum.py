"""A member falls so far behind that it needs the leader's database, and the third member then fails. The store has a quorum only with the one that lags,
so that must take the copy with the identity that it has: it could not join anew. It must let clients in again once it has compared the copy.
Needs python3-grpcio."""

import os
import signal

from rig.cluster import finish, pb, wait
from rig.lost_write import LostWrite
from rig.store_members import MEMBERS


def main():
    with LostWrite("--hosts", 1, "--store-members", 3) as c:
        c.go_on_without_the_controller()
        leader, lagging, third = c.leader_first()
        etcd = c.etcd_pid(lagging)
        os.kill(etcd, signal.SIGSTOP)
        # The leader keeps up to 10,000 entries, and 512 messages with a write of each of 16 writers can be on their way.
        c.erase_a_key(leader, 20000)
        c.cut_power(third)
        os.kill(etcd, signal.SIGCONT)
        if not c.ask(leader, "KV/Put", pb(f1="last", f2="on two disks")):
            return True
        assert c.log(lagging, "closed to clients until"), "it has caught up from the log"
        address = c.addresses()[MEMBERS.index(lagging)]
        return not wait(lambda: b"on two disks" in (c.store_call(address, "KV/Range", pb(f1="last")) or b""), 60)


finish(main)
