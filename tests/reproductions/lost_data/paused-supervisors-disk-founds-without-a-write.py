"""One member is down, and another's supervisor is paused, so the last compacts the history beyond that one's count of keys. The paused member's
disk loses a compacted write. The power fails, and the last member's disk does not come back. The first is too old to be compared, so nothing
contradicts the paused member's disk, and it founds the store without the key. To wait would be right. With --control no member is down and no write is lost, and
the store must start. Needs python3-grpcio."""

import os
import shutil
import signal

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.lost_write import LostWrite
from rig.store_members import MEMBERS

PAUSED, LOST, DOWN = MEMBERS


def main():
    with LostWrite("--hosts", 1, "--store-members", 3) as c:
        c.go_on_without_the_controller()
        c.set_flag(LOST, "--history", "1s")
        c.restart(LOST)
        assert wait(lambda: len(c.log(LOST, '"message":"serving"')) > 1, 60)
        assert wait(lambda: os.path.exists(c.data(PAUSED) + "/live/key-count"), 30)
        if not CONTROL:
            c.cut_power(DOWN)
        os.kill(c.program(PAUSED)["pid"], signal.SIGSTOP)
        try:
            revision = c.put_many_keys(PAUSED)
            assert c.ask(PAUSED, "KV/Put", pb(f1="age"))
            assert wait(lambda: c.store_call(c.addresses()[0], "KV/Range", pb(f1="any", f4=revision)) is None, 30)
            key = c.lose_one_of_them(PAUSED)
        finally:
            c.cut_power(*MEMBERS)
        shutil.rmtree(c.data(LOST))
        c.start(*MEMBERS)
        assert wait(lambda: c.status(PAUSED) or c.log(PAUSED, "no other disk is recent enough"), 60)
        return not c.has(PAUSED, key, b"confirmed") if c.status(PAUSED) else CONTROL


finish(main)
