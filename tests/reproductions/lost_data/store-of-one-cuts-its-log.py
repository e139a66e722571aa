"""A store of one member loses power just after it has confirmed two writes of a guest, which are in its log and not yet in its
database. One bit goes bad in the first of those entries. The member takes that for the end of the log, though whole entries follow,
cuts them off and serves, with no warning. The VM, whose host lost power too, runs again without the writes, after an
operator's word if its host has shown the rollback. To stay down would be right too. With --control no bit goes bad."""

import glob
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1) as c:
        c.let_its_database_lag("store-0")
        c.run("vm", "create", "db", *SMALL)
        copy = c.data("store-0") + "/live/member"
        for value in range(100, 2100, 100):
            c.confirmed_write("host-0", "db", 1, value)
            time.sleep(1.5)
            path = max(glob.glob(copy + "/wal/*.wal"))
            newest = open(path, "rb").read().rindex(b"journal/db/0/0")
            for later in (value + 1, value + 2):
                assert c.guest("host-0/run", "db", f"write 1 {later}") == "ok"
            c.cut_power("store-0", "controller-0")
            c.power_off("host-0")
            with open(path, "r+b") as log:
                contents = log.read()
                at = contents.index(b"journal/db/0/0", newest + 1)
                only_in_log = contents[at : at + 33] not in open(copy + "/snap/db", "rb").read()
                if only_in_log and not CONTROL:
                    log.seek(at)
                    log.write(b"k")
            c.start("store-0", "controller-0", "host-0")
            if only_in_log:
                answers = lambda: c.guest("host-0/run", "db", "read 1").startswith("ok")
                is_missing = lambda: c.ask("vm", "show", "db").get("state") == "MISSING"
                if wait(lambda: answers() or is_missing(), 25) and is_missing():
                    c.say("vm", "recover", "db", *c.etag_of("db"))
                runs = wait(answers, 10)
                answer = c.guest("host-0/run", "db", "read 1")
                print(*c.log("store-0", '"message"')[-3:], f"confirmed {value + 2}, read: {answer}", sep="\n")
                c.say("vm", "list", "--timeout", "3s")
                return runs and answer != f"ok {value + 2}"
        raise RuntimeError("the power never failed in time")


finish(main)
