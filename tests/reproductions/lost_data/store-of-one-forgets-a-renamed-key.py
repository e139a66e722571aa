"""In a store of one member, a guest's write is confirmed, and the power fails. One bit goes bad in the key of that write's record. The
member reports a value that fails its checksum, and starts all the same, since clients check values. But no client asks for the bad key,
so the VM starts again without the write. To stay down would be right too. With --control the bad bit is in the value."""

import re
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1, "--store-members", 1) as c:
        c.run("vm", "create", "guest", "--on", "host-0", *SMALL)
        c.confirmed_write("host-0", "guest", 1, 111)
        c.confirmed_write("host-0", "guest", 1, 222)
        time.sleep(1)
        c.power_off("host-0")
        c.cut_power("controller-0", "store-0")
        database = c.data("store-0") + "/live/member/snap/db"
        contents = open(database, "rb").read()
        key = max(re.findall(rb"journal/guest/0/[0-9a-f]+(?=\x10)", contents))
        record = re.compile(rb"j(" + key[1:] + rb"\x10.{1,2}\x18.{1,2} \x01\*.)(.)", re.S)
        in_key = lambda found: b"k" + found[1] + found[2]
        in_value = lambda found: b"j" + found[1] + bytes([found[2][0] ^ 1])
        contents, found = record.subn(in_value if "--control" in sys.argv else in_key, contents)
        assert found
        open(database, "wb").write(contents)
        c.start("store-0", "controller-0", "host-0")
        runs = wait(lambda: c.guest("host-0/run", "guest", "read 1").startswith("ok"), 25)
        assert c.log("store-0", "database is damaged")
        answer = c.guest("host-0/run", "guest", "read 1")
        print(*c.log("store-0", "database is damaged"), "read 1: " + answer, sep="\n")
        c.say("vm", "list", "--timeout", "3s")
        return runs and answer != "ok 222"


finish(main)
