"""A write is confirmed while one member is down, and the power fails. One of the other two founds the store. Its disk loses the write, and the member that
was down is sent that database. The power fails again before that one has compared its copy, and the founder's disk does not come back. The third disk
has the write, but is of the founding before. It is only asked whether it agrees up to the copy's revision, so the copy founds the store.
With --control no write is lost, and the store must start. Needs python3-grpcio."""

import os
import signal

from rig.checksums import put_request
from rig.cluster import finish
from rig.lost_write import LostWrite
from rig.store_members import MEMBERS


def main():
    with LostWrite("--hosts", 1, "--store-members", 3) as c:
        c.go_on_without_the_controller()
        c.put_keys("store-0", 10200)
        leader, joiner, other = c.leader_first()
        c.cut_power(joiner)
        assert c.ask(leader, "KV/Put", put_request(b"state/last", b"confirmed"))
        c.cut_power(leader, other)
        c.start(*MEMBERS)
        founder = c.await_an_etcd(leader, other)
        third = other if founder == leader else leader
        os.kill(c.program(third)["pid"], signal.SIGSTOP)
        c.lose_the_sender_of_a_short_copy(founder, joiner)
        return c.starts_without_the_last_key(joiner, third)


finish(main)
