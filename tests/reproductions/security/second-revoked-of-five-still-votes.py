"""The keys of two members of five are stolen, and the three others revoke both. They remove one from Raft, and keep the other for
good. So with one of the three down, two sound members and a revoked one confirm a write. With --control the revoked ones are down
too. Needs python3-grpcio."""

import subprocess
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores

STOLEN = ("store-3", "store-4")


def main():
    with Stores("--hosts", 1, "--store-members", 5) as c:
        times_served = lambda member: len(c.log(member, '"message":"serving"'))
        assert wait(lambda: all(map(times_served, MEMBERS + STOLEN)), 60)
        serials = b"".join(
            subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", c.flag(m, "--certs") + "/tls.crt"])
            for m in STOLEN
        )
        for member in MEMBERS:
            before = times_served(member)
            with open(c.flag(member, "--certs") + "/revoked", "ab") as revoked:
                revoked.write(serials)
            if not wait(lambda: times_served(member) > before, 60):
                print(member, "does not serve again:", *c.log(member, '"message"')[-6:], sep="\n")
                return True
        time.sleep(12)
        print("revoked, and still running etcd:", [member for member in STOLEN if c.etcd_pid(member)])
        c.cut_power("store-1", *(STOLEN if CONTROL else ()))
        return bool(wait(lambda: c.store_call(c.addresses()[0], "KV/Put", pb(f1="key")), 15))


finish(main)
