"""A store of three members is at its quota, and its leader is restarted. Both controllers must begin a timeline, which is a write,
before they answer a read. Then one of them is restarted and the other lost. At last the quota is raised as the runbook says, and writes
must be confirmed again. With --control nothing is restarted before that. Needs python3-grpcio."""

import sys
import time

from rig.cluster import finish, pb, wait
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores


def set_quota(c, quota):
    for member in MEMBERS:
        c.stop(member)
        c.set_flag(member, "--quota", quota)
        c.start(member)
        c.await_members()


def fill(c):
    for i in range(400):
        put = lambda: c.store_call(c.addresses()[0], "KV/Put", pb(f1=f"filler/{i}", f2=bytes(100_000))) is not None
        if not wait(put, 3):
            return
        time.sleep(0.02)
    raise AssertionError("the store did not fill up")


def main():
    with Stores("--hosts", 1, "--store-members", 3, "--controller-count", 2) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        set_quota(c, "8MiB")
        c.confirmed_write("host-0", "db", 1, 1)
        fill(c)
        reads = lambda: "db" in c.run("vm", "list", "--timeout", "3s", check=False).stdout
        answered = []
        if "--control" not in sys.argv:
            leader = next((member for member in MEMBERS if (c.status(member) or {}).get("leads")), MEMBERS[0])
            c.restart(leader)
            c.await_members()
            answered.append(wait(reads, 20))
            c.restart("controller-0")
            c.cut_power("controller-1")
        answered.append(wait(reads, 20))
        print("reads are answered:", answered)

        set_quota(c, "64MiB")
        c.confirmed_write("host-0", "db", 1, 2, 60)
        return not all(answered)


finish(main)
