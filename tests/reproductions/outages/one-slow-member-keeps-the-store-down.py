"""One member of three is sick: each etcd that it starts hangs, while its baton-store answers. The other two serve without it. After
one of those restarts, they never form a store again, and no guest's write is confirmed: the sick member is first in line each
time, joins the founder, costs it its quorum, and gives up after 15 s without counting that as a failure.
With --control the sick member is the last by name, and all else is the same. Needs python3-grpcio."""

import os
import shutil
import sys
import time

from rig.cluster import finish
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

SICK = MEMBERS[-1 if "--control" in sys.argv else 0]
SOUND = [member for member in MEMBERS if member != SICK]


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        c.cut_power(SICK)
        with open(c.top + "/etcd-that-hangs", "w") as script:
            script.write(
                f"#!{shutil.which('sh')}\n[ $1 = --version ] && exec etcd $1\nexec {shutil.which('sleep')} 300\n"
            )
        os.chmod(script.name, 0o755)
        c.set_flag(SICK, "--etcd", script.name)
        c.confirmed_write("host-0", "db", 1, 1)
        c.start(SICK)
        time.sleep(3)
        c.confirmed_write("host-0", "db", 1, 2)
        print(f"{SICK} is sick, and the other two confirm writes")

        c.cut_power(SICK, SOUND[0])
        c.start(SICK, SOUND[0])
        began = time.monotonic()
        confirmed = c.managed_write("host-0", "db", 1, 3, 90)
        print(f"write, {time.monotonic() - began:.0f} s after {SICK} and {SOUND[0]} restarted:", confirmed)
        for member in MEMBERS:
            print(f"{member}: founded {len(c.log(member, 'founding'))} times, joined {len(c.log(member, 'joining'))}")
        return not confirmed


finish(main)
