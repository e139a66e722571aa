"""One bit goes bad in the database of the store's leader, so that a page claims the next one too. Baton's check finds
nothing wrong, and the leader serves on. But no etcd can open that file. So another member that restarts is sent it,
crashes, and cannot join. With --control no bit goes bad."""

import struct
import sys
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS, Stores

PAGE = 4096
FURTHER_PAGES = 12


def leaves(file, page):
    at = page * PAGE
    kind, count = struct.unpack_from("<HH", file, at + 8)
    if kind != 1:
        yield page
        return
    for element in range(at + 16, at + 16 + 16 * count, 16):
        yield from leaves(file, struct.unpack_from("<Q", file, element + 8)[0])


def spoil_a_page(database):
    with open(database, "r+b") as opened:
        file = opened.read()
        header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
        element = struct.unpack_from("<Q", file, header + 32)[0] * PAGE + 16
        while not file.startswith(b"key", name := element + struct.unpack_from("<I", file, element + 4)[0]):
            element += 16
        pages = leaves(file, struct.unpack_from("<Q", file, name + len("key"))[0])
        lasting = [page for page in pages if file.count(b"lasting-", page * PAGE, (page + 1) * PAGE) > 20][10:-10]
        opened.seek(next(page for page in lasting if page + 1 in lasting) * PAGE + FURTHER_PAGES)
        opened.write(b"\1")


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.cut_power("controller-0")  # So that these pages hold nothing that is written again.
        with ThreadPoolExecutor(16) as pool:  # The leader then sends its database to a member that joins.
            list(pool.map(lambda n: c.store_call(c.addresses()[0], "KV/Put", pb(f1=f"lasting-{n}")), range(10200)))
        leader = next(each for each in MEMBERS if c.status(each)["leads"])
        other = next(each for each in MEMBERS if each != leader)
        if "--control" not in sys.argv:
            spoil_a_page(c.data(leader) + "/live/member/snap/db")
        c.restart(other)
        joined = wait(lambda: c.status(other), 60)
        print(f"{leader} says of its database:", c.log(leader, "damaged"))
        print(f"{other} says:", *c.log(other, "panic:"), sep="\n")
        return not joined


finish(main)
