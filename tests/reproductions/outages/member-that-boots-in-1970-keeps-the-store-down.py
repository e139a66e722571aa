"""After a power cut one store member's machine boots with its clock at 1970, as one with a flat battery does, and corrects it
10 s later. It has founded the store meanwhile, and given its etcd a certificate that ran out in 1980. It never issues another, so the
two sound members can never join, and no guest's write is confirmed again. With --control the clock is only five years behind.
Needs python3-grpcio, and baton-clock-step.so beside the programs."""

import os
import shutil
import struct
import sys
import time

from rig.cluster import finish
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

BEHIND = 5 * 365 * 86400 if "--control" in sys.argv else int(time.time()) - 86400


def main():
    library = os.path.dirname(os.path.realpath(shutil.which("baton"))) + "/baton-clock-step.so"
    assert os.path.exists(library)
    with Stores("--hosts", 1, "--store-members", 3) as c, open(c.top + "/clock", "wb", 0) as clock:
        set_clock = lambda seconds_ahead: os.pwrite(clock.fileno(), struct.pack("q", seconds_ahead * 10**9), 0)
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        c.confirmed_write("host-0", "db", 1, 111)
        c.cut_power("controller-0")
        time.sleep(1)  # The logs are now alike, so the first member by name will found the store.
        c.cut_power(*MEMBERS)

        set_clock(-BEHIND)
        os.environ.update(LD_PRELOAD=library, BATON_CLOCK_FILE=clock.name)
        c.start("store-0")
        del os.environ["LD_PRELOAD"]
        c.start("store-1", "store-2", "controller-0")
        time.sleep(10)
        set_clock(0)
        confirmed = c.managed_write("host-0", "db", 1, 222, 60)
        print("write, for up to 60 s after the clock was corrected:", confirmed)
        print(*c.log("store-0", '"message"')[-2:], *c.log("store-1", "starting over")[-1:], sep="\n")
        return not confirmed


finish(main)
