"""The disk of one member in three loses one write of one page: the database's newest, which keeps what it held before. That is an older version
of the same page, so the file passes every check. A backup from that member exits with 0, but lacks a write that was confirmed long before it
began. With --control no write is lost. Needs python3-grpcio."""

import struct
import time

from rig.checksums import put_request
from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores

PAGE = 4096


def elements(file, page):
    """As (key, value) on a leaf, and (key, child) on a branch."""
    kind, count = struct.unpack_from("<HH", file, page * PAGE + 8)
    for at in range(page * PAGE + 16, page * PAGE + 16 + 16 * count, 16):
        if kind == 1:
            offset, key, child = struct.unpack_from("<IIQ", file, at)
            yield file[at + offset : at + offset + key], child
        elif kind == 2:
            _, offset, key, value = struct.unpack_from("<4I", file, at)
            yield file[at + offset : at + offset + key], file[at + offset + key : at + offset + key + value]


def newest_page(file):
    header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
    page = struct.unpack_from("<Q", dict(elements(file, struct.unpack_from("<Q", file, header + 32)[0]))[b"key"])[0]
    while isinstance(last := list(elements(file, page))[-1][1], int):
        page = last
    return page


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.cut_power("controller-0")
        path = c.data("store-0") + "/live/member/snap/db"
        first_key = lambda file, page: next(elements(file, page), [None])[0]
        for attempt in range(60):
            before, key = open(path, "rb").read(), f"state/key-{attempt:02}".encode()
            assert wait(lambda: c.store_call(c.addresses()[0], "KV/Put", put_request(key, b"confirmed")), 20)
            time.sleep(0.5)
            after = open(path, "rb").read()
            page = newest_page(after)
            if key in after and len(before) == len(after) and first_key(before, page) == first_key(after, page):
                break
        else:
            raise RuntimeError("the newest page never took the place of an older version of itself")
        print("write", attempt, "is the one")
        if not CONTROL:
            with open(path, "r+b") as database:
                database.seek(page * PAGE)
                database.write(before[page * PAGE : (page + 1) * PAGE])
        time.sleep(15)  # A member checks its database every 10 s.
        print("store-0 says of its database:", c.log("store-0", "damaged"))
        if c.say("cluster", "backup", c.top + "/backup").returncode:
            return CONTROL
        backup = open(c.top + "/backup", "rb").read()
        print("the backup has", backup.count(b"state/key-"), "of", attempt + 1, "confirmed keys")
        return key not in backup


finish(main)
