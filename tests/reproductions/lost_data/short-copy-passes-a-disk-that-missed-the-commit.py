"""A write is confirmed while a member joins. The third member has it in its log, but has yet to note that it is committed. The leader's disk loses
the write, and the joiner is sent that database. The power fails before the joiner has compared its copy, and the leader's disk does not come back.
The third disk agrees with the copy as far as it knows entries to be committed, so the copy founds the store without the write. To wait would be right.
With --control no write is lost, and the store must start. Needs python3-grpcio."""

import os
import shutil
import signal
import time

from rig.checksums import put_request
from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.lost_write import LostWrite
from rig.store_members import MEMBERS


def main():
    with LostWrite("--hosts", 1, "--store-members", 3) as c:
        c.go_on_without_the_controller()
        c.put_keys("store-0", 10200)
        leader, joiner, third = c.leader_first()
        c.cut_power(joiner)
        c.start(joiner)
        deadline = time.monotonic() + 60
        while not (etcd := c.etcd_pid(joiner)):
            assert time.monotonic() < deadline, "the member has not joined"
        for pid in (etcd, *(c.program(each)["pid"] for each in MEMBERS)):
            os.kill(pid, signal.SIGSTOP)
        time.sleep(1)

        # The third disk as it is just after the write: its log has that, and its database will within 0.1 s.
        at_the_write = shutil.copytree(c.data(third), c.data(third) + ".then")
        assert c.ask(leader, "KV/Put", put_request(b"state/last", b"confirmed"))
        shutil.copytree(c.data(third) + "/live/member/wal", at_the_write + "/live/member/wal", dirs_exist_ok=True)
        c.lose_the_newest_write(leader)
        os.kill(etcd, signal.SIGCONT)
        c.await_members(joiner)
        time.sleep(0.5)

        c.cut_power(*MEMBERS)
        for member in (leader, third):
            shutil.rmtree(c.data(member))
        os.rename(at_the_write, c.data(third))
        c.start(*MEMBERS)
        assert wait(lambda: c.status(joiner) or c.log(third, "only a minority"), 60)
        return not c.has(joiner, "state/last", b"confirmed") if c.status(joiner) else CONTROL


finish(main)
