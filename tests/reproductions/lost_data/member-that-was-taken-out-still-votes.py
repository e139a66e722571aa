"""Two machines of the store's five are down, and the quorum is lost. The operator takes them out of --members, as store.md says. Later
they boot with their old settings, and join the store of three, which does not list them. With one of the three they confirm a write that
the two others lack. That one then loses its disk, and the store starts without the write. With --control they stay off, and the write
is not confirmed. Needs python3-grpcio."""

import shutil

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import Stores

STAY, TAKEN_OUT = ("store-0", "store-1", "store-2"), ("store-3", "store-4")


def start_and_await(c, *members):
    servings = lambda member: len(c.log(member, '"message":"serving"'))
    before = {member: servings(member) for member in members}
    c.start(*members)
    return wait(lambda: all(servings(member) > before[member] for member in members), 30)


def main():
    with Stores("--hosts", 1, "--store-members", 5) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in STAY + TAKEN_OUT), 60)
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 15)
        c.cut_power(*STAY, *TAKEN_OUT)
        for member in STAY:
            c.set_flag(member, "--members", ",".join(c.flag(member, "--members").split(",")[:3]))
        assert start_and_await(c, *STAY)
        if not CONTROL:
            print("those that were taken out serve:", bool(start_and_await(c, *TAKEN_OUT)))

        c.cut_power("store-1", "store-2")
        confirmed = call("KV/Put", pb(f1="key", f2="confirmed"))
        c.cut_power("store-0")
        shutil.rmtree(c.data("store-0"))
        assert start_and_await(c, *STAY)
        return confirmed and b"confirmed" not in call("KV/Range", pb(f1="key"))


finish(main)
