"""A write is confirmed by the leader and one follower, which then restarts and joins. The leader's disk loses the write, and the joiner is sent that
database. The power fails before it has compared its copy, the leader's disk does not come back, and the third disk is from before the write. That one agrees
with the copy, which founds the store, though the joiner's own old log has the write. With --control no write is lost, and the store must start.
Needs python3-grpcio."""

import os
import shutil
import time

from rig.checksums import put_request
from rig.cluster import finish, wait
from rig.lost_write import LostWrite


def main():
    with LostWrite("--hosts", 1, "--store-members", 3) as c:
        c.go_on_without_the_controller()
        c.put_keys("store-0", 10200)
        leader, joiner, third = c.leader_first()
        time.sleep(1)
        # As if it had been too slow for all that follows.
        before_the_write = shutil.copytree(c.data(third), c.data(third) + ".then")
        assert c.ask(leader, "KV/Put", put_request(b"state/last", b"confirmed"))
        assert wait(lambda: c.has(joiner, "state/last", b"confirmed"), 30)
        c.cut_power(joiner)
        c.start(joiner)
        c.lose_the_sender_of_a_short_copy(leader, joiner)
        shutil.rmtree(c.data(third))
        os.rename(before_the_write, c.data(third))
        return c.starts_without_the_last_key(joiner, third)


finish(main)
