"""A store of one member loses power just after it has confirmed two writes, which are in its log and not yet in its
database. One bit goes bad in the first of those entries. The member takes that for the end of the log, though whole entries follow,
cuts them off and serves, with no warning. To stay down would be right too. With --control no bit goes bad."""

import glob
import time

from rig.cluster import finish
from rig.lost_records import CONTROL
from rig.site_events import SMALL, key_of_note
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        copy = c.data("store-0") + "/live/member"
        for value in range(100, 2100, 100):
            c.keep_notes(value)
            time.sleep(1.5)
            path = max(glob.glob(copy + "/wal/*.wal"))
            c.keep_notes(value + 1, value + 2)
            c.cut_power("store-0", "controller-0")
            c.power_off("host-0")
            with open(path, "r+b") as log:
                contents = log.read()
                at = contents.index(key_of_note(value + 1))
                only_in_log = key_of_note(value + 1) not in open(copy + "/snap/db", "rb").read()
                if only_in_log and not CONTROL:
                    log.seek(at)
                    log.write(b"k")
            c.start("store-0", "controller-0", "host-0")
            if only_in_log:
                kept = c.has_note(value + 2, 35)
                print(*c.log("store-0", '"message"')[-3:], f"the last write is kept: {kept}", sep="\n")
                return kept is False
        raise RuntimeError("the power never failed in time")


finish(main)
