"""The leader's disk loses one write of one page: its last, so it keeps an older version of itself, without a confirmed write.
No check notices. A minute later another member restarts, and is sent that database. As it compares keys, the leader's etcd dies of the missing
record, and the joiner finds its copy damaged. Only the third disk now contradicts the leader's, which founds the store again. The write is then on
no disk. With --control no write is lost. Needs python3-grpcio."""

import struct
import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import NOTE, SMALL
from rig.store_members import MEMBERS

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


def leaves(file, page=None):
    if page is None:
        header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
        buckets = dict(elements(file, struct.unpack_from("<Q", file, header + 32)[0]))
        page = struct.unpack_from("<Q", buckets[b"key"])[0]
    children = [child for _, child in elements(file, page) if isinstance(child, int)]
    return [leaf for child in children for leaf in leaves(file, child)] if children else [page]


def write_until_a_page_replaces_itself(c, path):
    """Returns the last value, a full page whose last write brought a note, and what it held before."""
    file, earlier = open(path, "rb").read(), {}
    for value in range(100, 300):
        c.keep_notes(value)
        for _ in range(20):
            time.sleep(0.02)
            before, file = file, open(path, "rb").read()
            for at in range(0, len(before), PAGE):
                if before[at : at + PAGE] != file[at : at + PAGE]:
                    earlier[at // PAGE] = before[at : at + PAGE]
        page = leaves(file)[-3]
        was, now = list(elements(earlier.get(page, bytes(PAGE)), 0)), list(elements(file, page))
        if was and was == now[: len(was)] and any(NOTE in record for _, record in now[len(was) :]):
            return value, page, earlier[page]
    raise RuntimeError("no page took the place of an older version of itself")


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.put_keys("store-0", 10200)
        c.run("vm", "create", "db", *SMALL)
        leader = c.leader()
        path = c.data(leader) + "/live/member/snap/db"
        value, page, earlier = write_until_a_page_replaces_itself(c, path)
        print("page", page, "is the one")
        if not CONTROL:
            with open(path, "r+b") as database:
                database.seek(page * PAGE)
                database.write(earlier)
        for other in range(70):  # The history is compacted meanwhile.
            c.keep_notes(other)
            time.sleep(1)
        c.restart(next(each for each in MEMBERS if each != leader))
        time.sleep(10)
        c.await_members(seconds=60)
        for member in MEMBERS:
            print(member, *c.log(member, '"message"')[-6:], sep="\n  ")
        c.power_off("host-0")
        c.restart("controller-0")
        c.start("host-0")
        kept = all(map(c.has_note, range(100, value + 1))) and wait(lambda: c.runners("db"), 30)
        c.say("vm", "show", "db")
        return not kept


finish(main)
