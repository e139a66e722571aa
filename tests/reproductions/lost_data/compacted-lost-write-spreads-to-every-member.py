"""The leader's disk loses one write of one page, at a revision that has been compacted, so no check sees a gap. Another member restarts, and is
sent that database. As it compares keys, the leader's etcd dies of the missing record, and the joiner finds its copy damaged. Only the third disk
now contradicts the leader's, which founds the store again. The confirmed key is then on no disk. With --control no write is lost. Needs
python3-grpcio."""

import time

from rig.cluster import finish, wait
from rig.lost_write import LostWrite
from rig.store_members import MEMBERS


def main():
    with LostWrite("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.cut_power("controller-0")
        c.put_keys("store-0", 10200)
        leader = c.leader()
        key = c.lose_a_compacted_write(leader)
        joiner = next(each for each in MEMBERS if each != leader)
        served = len(c.log(joiner, '"message":"serving"'))
        c.restart(joiner)
        assert wait(lambda: len(c.log(joiner, '"message":"serving"')) > served, 90)
        time.sleep(3)
        c.await_members(seconds=60)
        for member in MEMBERS:
            print(member, *c.log(member, '"message"')[-7:], sep="\n  ")
        return not all(c.has(member, key, b"confirmed") for member in MEMBERS)


finish(main)
