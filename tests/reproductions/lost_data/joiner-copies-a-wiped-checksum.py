"""Zeros take the place of the end of a record in the leader's database, with the whole of its checksum. Before the leader's next check
another member restarts, and is sent that database. The third member's supervisor is paused, so nobody tells the joiner that the value had a
checksum, and it serves the damage. With --control nothing is wiped. Needs python3-grpcio."""

import os
import signal

from rig.cluster import finish, wait
from rig.store_members import MEMBERS
from rig.wiped_checksum import CHECKSUM, WipedChecksum


def main():
    with WipedChecksum("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.put_keys("store-0", 10200)
        key, value = c.write_an_entry()
        leader = c.leader()
        joiner, third = (each for each in MEMBERS if each != leader)
        served = len(c.log(joiner, '"message":"serving"'))
        serves = lambda: len(c.log(joiner, '"message":"serving"')) > served
        c.cut_power(joiner)
        os.kill(c.program(third)["pid"], signal.SIGSTOP)
        try:
            c.overwrite_the_end(leader, value, bytes(CHECKSUM + 4))
            c.start(joiner)
            assert wait(lambda: serves() or c.log(joiner, "not sound") or c.log(leader, "damaged"), 60)
            if serves() and not c.has(joiner, key, value):
                return True
        finally:
            os.kill(c.program(third)["pid"], signal.SIGCONT)
        assert wait(serves, 90)
        c.await_members(seconds=60)
        return not all(c.has(member, key, value) for member in MEMBERS)


finish(main)
