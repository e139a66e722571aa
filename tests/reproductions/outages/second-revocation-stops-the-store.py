"""One member of three is down. Two serial numbers are added to another's file `revoked`, the second a second after the first. The
member is still restarting its etcd for the first, so it gives up its identity, and the two sound members never serve again. With
--control the second is added once the member serves. Needs python3-grpcio."""

import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        times = lambda message: len(c.log("store-0", f'"message":"{message}'))
        assert wait(lambda: times("serving"), 30)
        c.cut_power("store-2")
        c.await_members("store-0", "store-1")

        def revoke(serial):
            with open(c.flag("store-0", "--certs") + "/revoked", "a") as revoked:
                revoked.write(f"serial={serial}\n")

        before = times("serving")
        revoke("1A2B3C4D")
        assert wait(lambda: times("the list of revoked"), 10)
        if CONTROL:
            assert wait(lambda: times("serving") > before, 30)
        revoke("5E6F7A8B")
        assert wait(lambda: times("the list of revoked") == 2, 30)
        time.sleep(3)
        confirmed = wait(lambda: c.store_call(c.addresses()[1], "KV/Put", pb(f1="key")), 40)
        print(*c.log("store-0", '"message"')[-6:], sep="\n")
        return not confirmed


finish(main)
