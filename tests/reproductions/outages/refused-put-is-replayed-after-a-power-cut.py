"""While the store has its quota alarm, a key is erased, and then a put is refused. The alarm is cleared, nothing more is written, and the power fails.
The founder's etcd replays its log from the erasure on, now with no alarm, so it makes the put. A joiner replays the whole log and refuses it, so its copy
is called damaged. The store starts over again and again. With --control no key is erased. Needs python3-grpcio."""

import time

from rig.cluster import finish, pb, wait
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
        put = lambda key, value="confirmed": call("KV/Put", pb(f1=key, f2=value))
        assert wait(lambda: put("key"), 20)
        # Each member clears one alarm at once, and the next after 10 s.
        for _ in range(8):
            put("too large", "x" * 5_000_000)
            time.sleep(1)
            if not put("probe"):
                break
        assert CONTROL or call("KV/DeleteRange", pb(f1="key"))
        assert not put("refused")
        time.sleep(13)
        c.cut_power(*MEMBERS)
        c.start(*MEMBERS)
        serves = wait(lambda: all(map(c.status, MEMBERS)), 30)
        for member in MEMBERS:
            print(member, *c.log(member, '"message"')[-4:], sep="\n  ")
        return not serves or b"confirmed" in wait(lambda: call("KV/Range", pb(f1="refused")), 10)


finish(main)
