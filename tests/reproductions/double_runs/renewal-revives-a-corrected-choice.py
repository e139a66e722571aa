"""A handover has left a paused copy on host-0, and the VM runs on host-3, which the backup lacks and which is away. The operator adopts the
paused copy by mistake while host-0's agent is away. The other voters go too. host-3 returns, and the operator corrects the mistake: `baton vm
adopt` of its running copy is accepted and carried out. The store then comes back on a disk from between the two adoptions, while host-3's agent
is away. The first choice is renewed, so the VM runs twice, and the recorded copy lacks a confirmed write. With --control, the store keeps its disk."""

import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.add_host("host-3")
        c.allow_holding("host-3")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with c.handover_held("db", to="host-3"):
            c.stop("host-0")
        assert wait(lambda: c.runners("db") == ["host-3"], 20)
        c.run("vm", "write", "db", 1, 7)
        c.stop("host-3")
        c.restore("backup")
        c.start("host-0")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded") and set(c.hosts().values()) == {"UP"}, 30)
        c.stop("host-0")
        assert wait(lambda: c.ask("vm", "adopt", "db", "--on", "host-0"), 30), "the first adoption was not accepted"

        for name in ("host-1", "host-2", "store-0"):
            c.stop(name)
        shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        c.start("store-0", "host-3")
        assert wait(lambda: c.ask("vm", "adopt", "db", "--on", "host-3"), 30), "the second adoption was not accepted"
        assert wait(lambda: c.serves("db", 1, 7), 20)

        for name in ("host-3", "controller-0", "store-0"):
            c.stop(name)
        if not CONTROL:
            c.mount_store_disk("old")
        c.start("store-0", "controller-0", "host-0", "host-1", "host-2")
        twice = c.runs_twice("db", 15)
        c.say("vm", "list")
        for host in c.runners("db"):
            print(host, "reads", c.guest(host + "/run", "db", "read 1"))
        return twice


finish(main)
