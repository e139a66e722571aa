"""The store is over its quota, so it refuses puts, but Baton still answers questions. One of its three members is down. A certificate is added to the file
`revoked` of the other two. A member clears its quota alarm every 10 s, so a clearing is still to be replayed, and each gives up its identity. The store then
waits for the third member, and Baton answers nothing. With --control, the store is not full. Needs python3-grpcio."""

import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        served = lambda member: len(c.log(member, '"message":"serving"'))
        answers = lambda: c.run("vm", "list", "--timeout", "3s", check=False).returncode == 0
        assert wait(lambda: all(map(served, MEMBERS)), 60)
        for i in range(60):
            assert wait(lambda: c.store_call(c.addresses()[1], "KV/Put", pb(f1=f"fill-{i}", f2="x" * 100_000)), 20)
        for member in () if CONTROL else MEMBERS:
            c.set_flag(member, "--quota", "4MiB")
        c.cut_power(*MEMBERS)
        before = {member: served(member) for member in MEMBERS}
        c.start(*MEMBERS)
        assert wait(lambda: all(served(member) > before[member] for member in MEMBERS), 40)
        c.cut_power("store-2")
        time.sleep(12)
        assert wait(answers, 20)

        before = {member: served(member) for member in MEMBERS[:2]}
        for member in before:
            with open(c.flag(member, "--certs") + "/revoked", "a") as revoked:
                revoked.write("serial=0123456789ABCDEF\n")
        is_back = wait(lambda: all(served(member) > before[member] for member in before) and answers(), 45)
        print("it answers again:", is_back, *c.log("store-0", "needs this member")[-1:])
        return not is_back


finish(main)
