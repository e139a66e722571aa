"""The supervisor of a store of one is paused, so it counts no keys, while its etcd takes writes. A controller runs for as long as Baton takes to
compact those. The disk loses one, and the power fails before the supervisor goes on. If they were compacted, nothing remembers the key, so the
member serves without it. With --control no write is lost. Needs python3-grpcio."""

import os
import signal

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.lost_write import LostWrite


def main():
    with LostWrite("--hosts", 1, "--store-members", 1) as c:
        os.kill(c.program("store-0")["pid"], signal.SIGSTOP)
        try:
            revision = c.put_many_keys("store-0")
            wait(lambda: c.store_call(c.addresses()[0], "KV/Range", pb(f1="any", f4=revision)) is None, 70)
            c.cut_power("controller-0")
            key = c.lose_one_of_them("store-0")
        finally:
            c.cut_power("store-0")
        c.start("store-0")
        assert wait(lambda: c.log("store-0", "damaged") or c.status("store-0"), 60)
        return CONTROL if c.log("store-0", "damaged") else not c.has("store-0", key, b"confirmed")


finish(main)
