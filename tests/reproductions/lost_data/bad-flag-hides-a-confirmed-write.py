"""One bit goes bad in the database of the store's leader. It is the flag that says that a record is a nested bucket, on
a record that the API has confirmed. etcd then reads that record as empty. Baton's own check of the file ignores the flag,
and its client takes the empty pair for a key that is not there. A controller that starts then lacks the
record. With --control no bit goes bad."""

import struct
import sys
import time

from rig.cluster import finish, unpb, wait
from rig.site_events import NOTE, SMALL
from rig.store_members import MEMBERS, Stores

PAGE = 4096


def records(file, page):
    """All under that page, as (key, value, where in the file its flags are)."""
    at = page * PAGE
    kind, count = struct.unpack_from("<HH", file, at + 8)
    for element in range(at + 16, at + 16 + 16 * count, 16):
        if kind == 1:
            yield from records(file, struct.unpack_from("<Q", file, element + 8)[0])
        else:
            _, offset, key, value = struct.unpack_from("<4I", file, element)
            start = element + offset + key
            yield file[start - key : start], file[start : start + value], element


def spoil_the_last_entry(database):
    """False until the bit is in the database's present tree, since etcd may have been moving that page."""
    with open(database, "r+b") as opened:
        file = opened.read()
        header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
        buckets = {key: value for key, value, _ in records(file, struct.unpack_from("<Q", file, header + 32)[0])}
        writes = records(file, struct.unpack_from("<Q", buckets[b"key"])[0])
        flags = [at for _, pair, at in writes if unpb(pair)[1].startswith(NOTE)][-1]
        opened.seek(flags)
        opened.write(b"\1")
        return file[flags] == 1


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        c.keep_notes(111, 222)
        c.power_off("host-0")
        time.sleep(3)
        leader = next(each for each in MEMBERS if c.status(each)["leads"])
        if "--control" not in sys.argv:
            assert wait(lambda: spoil_the_last_entry(c.data(leader) + "/live/member/snap/db"), 10)
        wait(lambda: c.log(leader, "damaged"), 15)  # A member checks its database every 10 s.
        print(f"{leader} says of its database:", c.log(leader, "damaged"))
        c.restart("controller-0")
        c.start("host-0")
        return not (c.has_note(222) and wait(lambda: c.serves("db", 1, 0), 30))


finish(main)
