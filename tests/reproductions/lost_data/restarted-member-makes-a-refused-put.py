"""While the store has its quota alarm, a key is erased, and a put that would create another is refused. The alarm is cleared. Before anything
more is written, a certificate is added to one member's file `revoked`, so that member restarts its etcd with the same identity. That etcd
replays its log with no alarm, and it alone makes the refused put. A second client then creates the key through another member, and is told that
it has. The restarted member goes on serving the refused value. With --control no key is erased. Needs python3-grpcio."""

import time

from rig.cluster import finish, pb, unpb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        served = lambda member: len(c.log(member, '"message":"serving"'))
        assert wait(lambda: all(map(served, MEMBERS)), 60)
        for member in MEMBERS:
            c.set_flag(member, "--quota", "4MiB")
        c.cut_power("controller-0", *MEMBERS)
        c.start(*MEMBERS)
        c.await_members()
        call = lambda method, request: c.store_call(c.addresses()[1], method, request)
        put = lambda key, value="x": call("KV/Put", pb(f1=key, f2=value))
        create = lambda value: call("KV/Txn", pb(f1=pb(f2=2, f3="name"), f2=pb(f2=pb(f1="name", f2=value))))
        has_alarm = lambda: 2 in unpb(call("Maintenance/Alarm", b""))
        assert wait(lambda: put("key"), 20)
        # Each member clears one alarm at once, and the next after 10 s.
        for _ in range(8):
            put("too large", "x" * 5_000_000)
            time.sleep(1)
            if not put("probe"):
                break
        assert CONTROL or call("KV/DeleteRange", pb(f1="key"))
        assert not create("refused")
        assert wait(lambda: not has_alarm(), 30)
        time.sleep(1)

        before = served("store-0")
        with open(c.flag("store-0", "--certs") + "/revoked", "a") as revoked:
            revoked.write("serial=0123456789ABCDEF\n")
        assert wait(lambda: served("store-0") > before, 40)
        c.await_members()
        assert unpb(create("confirmed")).get(2), "the key was not created"
        # A member checks its database every 10 s.
        time.sleep(12)
        read = lambda address: wait(lambda: c.store_call(address, "KV/Range", pb(f1="name")), 20)
        values = [unpb(unpb(read(address)).get(2, b"")).get(5) for address in c.addresses()]
        print("the members have", values)
        return values != [b"confirmed"] * 3


finish(main)
