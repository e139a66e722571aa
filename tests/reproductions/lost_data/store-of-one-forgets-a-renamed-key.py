"""In a store of one member, a write is confirmed, and the power fails. One bit goes bad in the key of that write's record. The
member reports a value that fails its checksum, and starts all the same, since clients check values. But no client asks for the bad key,
so a controller starts without the write. To stay down would be right too. With --control the bad bit is in the value."""

import re
import sys
import time

from rig.cluster import finish
from rig.site_events import SMALL, key_of_note
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1, "--store-members", 1) as c:
        c.run("vm", "create", "guest", "--on", "host-0", *SMALL)
        c.keep_notes(111, 222)
        time.sleep(1)
        c.power_off("host-0")
        c.cut_power("controller-0", "store-0")
        database = c.data("store-0") + "/live/member/snap/db"
        contents = open(database, "rb").read()
        record = re.compile(rb"s(" + key_of_note(222)[1:] + rb"\x10.{1,2}\x18.{1,2} \x01\*..)(.)", re.S)
        in_key = lambda found: b"r" + found[1] + found[2]
        in_value = lambda found: b"s" + found[1] + bytes([found[2][0] ^ 1])
        contents, found = record.subn(in_value if "--control" in sys.argv else in_key, contents)
        assert found
        open(database, "wb").write(contents)
        c.start("store-0", "controller-0", "host-0")
        kept = c.has_note(222, 25)
        assert c.log("store-0", "database is damaged")
        print(*c.log("store-0", "database is damaged"), f"the write is kept: {kept}", sep="\n")
        return kept is False


finish(main)
