"""One member of three comes back with an old disk, founds the store from it, and confirmed writes are lost, although the
other two members have them on disks that never failed.

After a power cut the power comes and goes a few times. Each time one member founds the store, and the power fails before
another has joined. When it stays on, that member's volume is not mounted, so it runs on an empty directory, and the store
serves and confirms writes. After the next power cut its volume is mounted again. Only that one disk is ever old or empty.
With --control the power does not come and go, and all else is the same. Needs python3-grpcio."""

import os
import shutil
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

FLICKERS = 0 if "--control" in sys.argv else 4


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        c.confirmed_write("host-0", "db", 1, 111)
        c.cut_power(*MEMBERS)

        first = MEMBERS[0]
        for _ in range(FLICKERS):
            c.start(*MEMBERS)
            end = time.monotonic() + 20
            while not (started := [m for m in MEMBERS if c.etcd_pid(m)]):
                assert time.monotonic() < end, "no member starts its etcd"
                time.sleep(0.005)
            first = started[0]
            c.cut_power(*(m for m in MEMBERS if m != first))
            time.sleep(2.5)
            c.cut_power(first)

        os.rename(c.data(first), c.top + "/volume")
        c.start(*MEMBERS)
        c.await_members()
        c.confirmed_write("host-0", "db", 1, 222)
        c.run("host", "cordon", "host-0", "--reason", "confirmed-cordon")
        print(f"{first} has an empty disk; all three serve, and have confirmed 'write 1 222' and a cordon")
        time.sleep(1)

        c.power_off("host-0")
        c.cut_power(*MEMBERS, "controller-0")
        shutil.rmtree(c.data(first))
        os.rename(c.top + "/volume", c.data(first))
        c.start(*MEMBERS, "controller-0", "host-0")
        c.await_members(*(m for m in MEMBERS if m != first))
        c.await_host("host-0", "UP")
        print(f"after a power cut, with {first} on its old disk:")
        if not wait(lambda: c.runners("db"), 10):
            c.say("vm", "list")
            c.say("vm", "recover", "db")  # It runs nowhere.
        assert wait(lambda: c.runners("db"), 20), "the VM does not start"
        value = c.guest("host-0/run", "db", "read 1", 10)
        cordoned = "confirmed-cordon" in c.run("host", "show", "host-0", "--json").stdout
        print("read 1:", value, "; the cordon is", "there" if cordoned else "gone")
        assert value.startswith("ok")
        return value != "ok 222" or not cordoned


finish(main)
