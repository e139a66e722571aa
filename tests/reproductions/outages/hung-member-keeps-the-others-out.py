"""The first of five members leads, and its disk hangs. The other four serve on. Then one of those restarts. The hung member still says that
it has a leader, so the one that restarted tries to join through it, again and again, and never asks the others. When a second
restarts, long after, the store stops, though four members are well. With --control, the first is switched off instead.
Needs root, for a mount namespace and a loop device."""

import subprocess
import sys
import time

from rig.cluster import pb, unpb, wait
from rig.data_path import in_own_network, sh
from rig.store_members import Stores

FIVE = [f"store-{number}" for number in range(5)]


def main():
    with Stores("--hosts", 1, "--store-members", 5) as c:
        c.run("vm", "create", "db", "--memory", "4MiB")
        serves = lambda member: c.store_call(c.addresses()[FIVE.index(member)], "KV/Put", pb(f1="key"), timeout=1)
        image, disk = c.top + "/image", c.top + "/disk"
        c.cut_power(*FIVE)
        sh("truncate", "-s", "1G", image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "--mkdir", "-o", "loop", image, disk)
        c.undo.append(lambda: subprocess.run(["umount", "--lazy", disk]))
        sh("cp", "-a", c.data("store-0"), disk)
        c.set_flag("store-0", "--data-dir", disk + "/data")
        c.start(*FIVE)
        assert wait(lambda: all(map(serves, FIVE)), 60)
        first = unpb(unpb(c.store_call(c.addresses()[0], "Maintenance/Status"))[1])[2]

        def hang_in_the_log():
            """False if it hung in its database instead, since it then stops answering, and does no harm."""
            subprocess.run(["fsfreeze", "--unfreeze", disk], capture_output=True)
            assert wait(lambda: all(map(serves, FIVE)), 60)
            for address in c.addresses():  # Which member leads is a matter of chance.
                c.store_call(address, "Maintenance/MoveLeader", pb(f1=first))
            time.sleep(2)
            sh("fsfreeze", "--freeze", disk)
            assert wait(lambda: all(map(serves, FIVE[1:])), 30)
            return (c.status("store-0") or {}).get("leads")

        try:
            if "--control" in sys.argv:
                c.cut_power("store-0")
            else:
                assert wait(hang_in_the_log, 40)
            assert wait(lambda: all(map(serves, FIVE[1:])), 30)
            joined = []
            for member in ("store-4", "store-3"):
                c.cut_power(member)
                c.start(member)
                joined.append(bool(wait(lambda: serves(member), 90)))
                print(f"{member} has joined: {joined[-1]}", *c.log(member, "starting over")[-1:])
            print("the guest says:", c.guest("host-0/run", "db", "write 1 111", timeout=10))
            return not all(joined)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", disk], capture_output=True)


in_own_network(main)
