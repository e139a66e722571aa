"""The power fails, and one bit goes bad in the database of one member in three. It is in the name of the bucket "cluster",
which now sorts after "key". Baton's check reads the buckets in turn, and finds nothing wrong, so that member founds the
store. etcd searches for "key", misses it, and makes a new, empty one. The first member to join copies that, and then
counts as damaged too, though it has kept its sound copy. The store stays down. With --control no bit goes bad."""

import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, wait
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

PAGE = 4096


def spoil_a_name(database):
    with open(database, "r+b") as opened:
        file = opened.read()
        header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
        element = struct.unpack_from("<Q", file, header + 32)[0] * PAGE + 16
        while not file.startswith(b"cluster", name := element + struct.unpack_from("<I", file, element + 4)[0]):
            element += 16
        opened.seek(name)
        opened.write(b"k")


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        c.confirmed_write("host-0", "db", 1, 111)
        with ThreadPoolExecutor(16) as pool:  # The founder then sends its database to the members that join.
            list(pool.map(lambda _: c.store_call(c.addresses()[0], "KV/Put", pb(f1="age")), range(10200)))
        c.power_off("host-0")
        c.cut_power("controller-0")
        time.sleep(1)  # All logs are then equal, and the first member founds the store.
        c.cut_power(*MEMBERS)
        if "--control" not in sys.argv:
            spoil_a_name(c.data("store-0") + "/live/member/snap/db")
        c.start(*MEMBERS, "controller-0", "host-0")
        kept = wait(lambda: c.serves("db", 1, 111), 60)
        for member in MEMBERS:
            print(*c.log(member, '"message"')[-2:], sep="\n")
        c.say("cluster", "show")
        return not kept


finish(main)
