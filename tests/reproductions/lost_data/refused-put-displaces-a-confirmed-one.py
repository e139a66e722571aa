"""While the store has its quota alarm, a key is erased, and a put that would create another is refused. The alarm is cleared. A second client
creates that key, and is told that it has. The power fails at once. The founder's etcd replays its log with no alarm, so the refused put
is made and the confirmed one is not. Joiners are sent that database. With --control no key is erased. Needs python3-grpcio."""

import os
import signal
import time

from rig.cluster import finish, pb, unpb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        for member in MEMBERS:
            c.set_flag(member, "--quota", "4MiB")
        c.cut_power("controller-0", *MEMBERS)
        c.start(*MEMBERS)
        c.await_members()
        call = lambda method, request: c.store_call(c.addresses()[0], method, request)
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
        pids = [pid for member in MEMBERS for pid in (c.etcd_pid(member), c.program(member)["pid"])]
        assert wait(lambda: not has_alarm(), 30)
        assert unpb(create("confirmed")).get(2), "the key was not created"
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        c.cut_power(*MEMBERS)
        c.start(*MEMBERS)
        c.await_members()
        read = lambda address: wait(lambda: c.store_call(address, "KV/Range", pb(f1="name")), 10)
        values = [unpb(unpb(read(address)).get(2, b"")).get(5) for address in c.addresses()]
        print("the members have", values)
        return values != [b"confirmed"] * 3


finish(main)
