"""A VM leaves a host after the backup, and that host is then taken over. After a real restore it lists a blank copy of the VM, and the
record follows it. The real copy's agent is down. The liar's machine reboots, which ends the intruder, and keeps its disk. Its honest agent
starts the blank VM beside the real one. With --control that machine comes back with an empty disk. Needs python3-grpcio."""

import contextlib
import os
import queue

from rig.cluster import finish, pb, wait
from rig.liar import Liar, fixed
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

# The firmware UUID and a lock id.
MACHINE = pb(f1="the-uuid") + b"\x2d" + os.urandom(4)


def attach(c):
    with contextlib.suppress(queue.Empty):
        return Liar(c, "host-2", pb(f12=MACHINE))


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-2", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        epoch = int(c.json("vm", "show", "db")["epoch"])
        c.run("migrate", "db", "--to", "host-0")
        c.power_off("host-2")
        c.await_host("host-2", "UNREACHABLE")
        record = wait(lambda: attach(c), 30).change("db")

        c.stop("host-0")
        c.restore("backup")
        c.await_host("host-1", "UP")
        liar = wait(lambda: attach(c), 30)
        copy = pb(f1="db") + fixed(2, record[30]) + pb(f3=epoch) + fixed(4, record[38])
        liar.out.put(pb(f20=pb(f1=copy + pb(f7=b"", f8=record[2], f9=c.state()["id"]))))
        c.await_vm("db", "RUNNING")
        liar.call.cancel()
        c.await_host("host-2", "UNREACHABLE")

        c.wipe("host-2", "run", *(["data"] if CONTROL else []))
        c.describe_machine("host-2", "the-uuid", "another-boot")
        c.start("host-2")
        c.await_host("host-2", "UP")
        twice = c.runs_twice("db", 10)
        c.say("vm", "show", "db")
        if twice:
            print("slot 1 reads", {host: c.guest(host + "/run", "db", "read 1") for host in c.runners("db")})
        return twice


finish(main)
