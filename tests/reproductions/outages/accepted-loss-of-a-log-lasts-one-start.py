"""In a store of one member a bit goes bad in the log, and the operator accepts the loss. The member serves, with a database that has
writes which its log now lacks. At its next ordinary restart it takes that for damage, and stays down. With --control no bit goes bad.
Needs python3-grpcio."""

import glob
import subprocess
import time

from rig.cluster import finish, pb
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        assert c.store_call(c.addresses()[0], "KV/Put", pb(f1="first"))
        assert c.store_call(c.addresses()[0], "KV/Put", pb(f1="early", f2="an early value"))
        time.sleep(1)
        c.cut_power("store-0")
        if not CONTROL:
            with open(max(glob.glob(c.data("store-0") + "/live/member/wal/*.wal")), "r+b") as log:
                log.seek(log.read().index(b"an early value"))
                log.write(b"c")
        subprocess.run(c.program("store-0")["command"] + ["--accept-data-loss"], check=True)
        c.start("store-0")
        c.confirmed_write("host-0", "db", 2, 1)
        time.sleep(1)

        c.stop("store-0")
        c.start("store-0")
        confirms = c.managed_write("host-0", "db", 2, 2, 30)
        print(*c.log("store-0", '"message"')[-6:], sep="\n")
        return not confirms


finish(main)
