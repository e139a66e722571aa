"""One bit of a VM's record goes bad in the database file of one store member. After a power cut that member founds the store,
the other two copy its database and delete their own good ones, and the VM can never start again. The record
had been confirmed, and two disks of three were sound. With --control no bit goes bad. Needs python3-grpcio."""

import os
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

GROUP = "salted-code"


def databases_with(c, text):
    return [
        m
        for m in MEMBERS
        for folder, _, files in os.walk(c.data(m))
        if "db" in files and text in open(folder + "/db", "rb").read()
    ]


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL, "--group", GROUP)
        c.keep_notes(*range(5200))  # As any store that is a few minutes old, it then no longer replays its whole log.
        c.power_off("host-0")
        c.cut_power("controller-0")
        time.sleep(1)
        c.cut_power(*MEMBERS)

        good = GROUP.encode()
        print("databases that hold the write:", databases_with(c, good))
        if "--control" not in sys.argv:
            with open(c.data("store-0") + "/live/member/snap/db", "r+b") as file:
                contents = file.read()
                assert good in contents
                file.seek(0)
                file.write(contents.replace(good, bytes([good[0] ^ 1]) + good[1:]))
        c.start(*MEMBERS, "controller-0", "host-0")
        c.await_members("store-1", "store-2")
        kept = wait(lambda: c.serves("db", 1, 0), 25) and c.json("vm", "show", "db")["policy"]["group"] == GROUP
        c.say("vm", "list")
        print("databases that hold the write now:", databases_with(c, good))
        return not kept


finish(main)
