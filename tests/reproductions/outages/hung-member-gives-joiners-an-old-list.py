"""The disk of one of five members hangs: the one whose address sorts first. The other four serve on, and then one of them restarts. Its
new etcd asks the hung member for the list of members, is given an old one, and exits, again and again. When a second restarts, long
after, the store stops, though four members are well. With --control, the sick member is switched off instead.
Needs root, for a mount namespace and a loop device."""

import subprocess
import sys

from rig.cluster import pb, wait
from rig.data_path import in_own_network, sh
from rig.store_members import Stores

FIVE = [f"store-{number}" for number in range(5)]


def main():
    with Stores("--hosts", 1, "--store-members", 5) as c:
        c.run("vm", "create", "db", "--memory", "4MiB")
        serves = lambda member: c.store_call(c.addresses()[FIVE.index(member)], "KV/Put", pb(f1="key"), timeout=1)
        peer_ports = [each.rsplit(":", 1)[1] for each in c.flag("store-0", "--members").split(",")]
        sick = FIVE[peer_ports.index(min(peer_ports))]
        well = [member for member in FIVE if member != sick]
        image, disk = c.top + "/image", c.top + "/disk"
        c.cut_power(*FIVE)
        sh("truncate", "-s", "1G", image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "--mkdir", "-o", "loop", image, disk)
        c.undo.append(lambda: subprocess.run(["umount", "--lazy", disk]))
        sh("cp", "-a", c.data(sick), disk)
        c.set_flag(sick, "--data-dir", disk + "/data")
        c.start(*FIVE)
        assert wait(lambda: all(map(serves, FIVE)), 60)
        try:
            if "--control" in sys.argv:
                c.cut_power(sick)
            else:
                sh("fsfreeze", "--freeze", disk)
            assert wait(lambda: all(map(serves, well)), 30)
            joined = []
            for member in well[:2]:
                c.cut_power(member)
                c.start(member)
                joined.append(bool(wait(lambda: serves(member), 90)))
                print(f"{member} has joined: {joined[-1]}", *c.log(member, "starting over")[-1:])
            print("the guest says:", c.guest("host-0/run", "db", "write 1 111", timeout=10))
            return not all(joined)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", disk], capture_output=True)


in_own_network(main)
