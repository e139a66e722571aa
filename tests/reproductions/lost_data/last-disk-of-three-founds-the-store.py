"""A member with an empty disk counts as a disk of the cluster from the moment that it begins to join, before it has copied anything.
store-2 is off while the others confirm a write. Then store-1 gets a new disk, and the power fails as it begins to join.
At the next boot store-0's volume is not mounted. src/store/member/README.md says that the last disk of three founds nothing unless an
operator accepts the loss, but the store starts from store-2's by itself, without the write; and when store-0's volume is
mounted again, its copy, the only one with the write, is deleted. With --control the power fails before store-1 begins to join.
Needs python3-grpcio."""

import os
import shutil
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, key_of_note
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        c.confirmed_write("host-0", "db", 1, 111)
        c.cut_power("store-2")
        c.keep_notes(222)
        c.power_off("host-0")
        c.cut_power("controller-0", "store-0", "store-1")

        shutil.rmtree(c.data("store-1"))
        if "--control" not in sys.argv:
            c.start(*MEMBERS)
            end = time.monotonic() + 20
            while not c.etcd_pid("store-1"):
                assert time.monotonic() < end, "store-1 does not begin to join"
                time.sleep(0.002)
            c.cut_power("store-1", "store-2", "store-0")

        os.rename(c.data("store-0"), c.top + "/volume")
        c.start(*MEMBERS, "controller-0", "host-0")
        founded = wait(lambda: c.ask("cluster", "show").get("state") == "READY", 15)
        print("with store-0's volume not mounted, the store", "serves" if founded else "waits")
        time.sleep(15 if founded else 0)

        c.cut_power("store-0")
        shutil.rmtree(c.data("store-0"))
        os.rename(c.top + "/volume", c.data("store-0"))
        c.start("store-0")
        c.await_members()
        c.await_host("host-0", "UP")
        if not wait(lambda: c.runners("db"), 8):
            c.say("vm", "recover", "db")  # It runs nowhere.
        assert wait(lambda: c.runners("db"), 20), "the VM does not start"
        files = [f"{folder}/{name}" for m in MEMBERS for folder, _, names in os.walk(c.data(m)) for name in names]
        print(
            "files of the store that still hold the write:",
            sum(key_of_note(222) in open(f, "rb").read() for f in files),
        )
        return not c.has_note(222)


finish(main)
