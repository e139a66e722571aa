"""A bit goes bad in the log of each of three members, before writes that their databases have. The operator accepts the loss, but all
three still call themselves damaged. Were one to start, the others would replay its log, lack those writes and stay out. With --control
no bit goes bad. Needs python3-grpcio."""

import glob
import subprocess
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        call = lambda address, method, request: wait(lambda: c.store_call(address, method, request), 30)
        put = lambda key, value: call(c.addresses()[0], "KV/Put", pb(f1=key, f2=value))
        servings = lambda member: len(c.log(member, '"message":"serving"'))
        assert wait(lambda: all(map(servings, MEMBERS)), 60)

        def all_return_with_the_key():
            before = {member: servings(member) for member in MEMBERS}
            c.start(*MEMBERS)
            if not wait(lambda: all(servings(member) > before[member] for member in MEMBERS), 60):
                return False
            return all(b"confirmed" in (call(each, "KV/Range", pb(f1="key")) or b"") for each in c.addresses())

        assert put("first", "value") and put("early", "an early value") and put("key", "confirmed")
        in_database = lambda member: b"confirmed" in open(c.data(member) + "/live/member/snap/db", "rb").read()
        assert wait(lambda: all(map(in_database, MEMBERS)), 30)
        time.sleep(1)
        c.cut_power(*MEMBERS)
        for member in () if CONTROL else MEMBERS:
            with open(max(glob.glob(c.data(member) + "/live/member/wal/*.wal")), "r+b") as log:
                log.seek(log.read().index(b"an early value"))
                log.write(b"c")
        subprocess.run(c.program("store-2")["command"] + ["--accept-data-loss"], check=True)
        returns = all_return_with_the_key()
        if returns:
            c.cut_power(*MEMBERS)
            returns = all_return_with_the_key()
        for member in MEMBERS:
            print(*c.log(member, '"message"')[-14:], sep="\n")
        return not returns


finish(main)
