"""Somebody with a client's certificate puts one key of their own in the store, with a note that is not plain ASCII, and erases it again. No disk has
a fault. Every member calls its database damaged and stops. The store stays down, even with --accept-data-loss, and cannot be backed up, so a guest's
confirmed write is out of reach. With --control the note is plain ASCII. Needs python3-grpcio."""

import subprocess
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

NOTE = "checked by Juergen" if CONTROL else "checked by Jürgen"


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.run("vm", "create", "db", *SMALL)
        c.confirmed_write("host-0", "db", 1, 7)
        assert c.store_call(c.addresses()[0], "KV/Put", pb(f1="note", f2=NOTE))
        assert c.store_call(c.addresses()[0], "KV/DeleteRange", pb(f1="note"))
        time.sleep(15)  # Each member checks its database in this time.
        writes = lambda: c.managed_write("host-0", "db", 2, 1)
        if wait(writes, 20):
            return False
        for member in MEMBERS:
            print(member, *c.log(member, '"message"')[-3:], sep="\n  ")
        c.say("cluster", "backup", c.top + "/backup", "--timeout", "3s")
        c.stop("store-0")
        subprocess.run([*c.program("store-0")["command"], "--accept-data-loss"], check=True)
        c.start("store-0")
        return not wait(writes, 30)


finish(main)
