"""After a power cut one member founds the store, and the power fails again before another has joined. That member's disk then
takes no more writes. The other two have sound, current disks with every confirmed write, but never start the store: they take
the founder's own bookkeeping for committed writes that they lack. With --control the power fails only once.
Needs root, for one read-only mount in a mount namespace of its own, and python3-grpcio."""

import os
import subprocess
import sys
import time

from rig.cluster import finish
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

if os.environ.get("OWN_MOUNTS") is None:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        c.confirmed_write("host-0", "db", 1, 111)
        c.cut_power(*MEMBERS)
        first = MEMBERS[0]
        if "--control" not in sys.argv:
            c.start(*MEMBERS)
            end = time.monotonic() + 20
            while not (started := [m for m in MEMBERS if c.etcd_pid(m)]):
                assert time.monotonic() < end, "no member starts its etcd"
                time.sleep(0.005)
            first = started[0]
            c.cut_power(*(m for m in MEMBERS if m != first))
            time.sleep(2.5)
            c.cut_power(first)
        subprocess.run(["mount", "--bind", "-o", "ro", c.data(first), c.data(first)], check=True)
        c.undo.append(lambda: subprocess.run(["umount", c.data(first)]))
        c.start(*MEMBERS)
        confirmed = c.managed_write("host-0", "db", 1, 222, 40)
        print(
            f"write, with the disk of {first} read-only:", confirmed, *(c.log(m, "no other disk")[-1:] for m in MEMBERS)
        )
        return not confirmed


finish(main)
