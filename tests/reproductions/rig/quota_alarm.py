"""Puts that reach etcd while it has its quota alarm, as they do from a client that has yet to hear of it."""

import time

from rig.cluster import pb, unpb, wait
from rig.lost_records import CONTROL
from rig.store_members import Stores


class QuotaAlarm(Stores):
    called = 0

    def call(self, method, request):
        return self.store_call(self.addresses()[self.called], method, request)

    def create(self, value):
        """True if it is confirmed. The put is nested, as all of Baton's are."""
        creation = pb(f1=pb(f2=2, f3="name"), f2=pb(f2=pb(f1="name", f2=value)))
        answer = self.call("KV/Txn", pb(f2=pb(f4=creation)))
        return bool(answer and unpb(unpb(unpb(answer)[3])[4]).get(2))

    def create_during_an_alarm(self, members):
        """A key is erased first, unless --control is given. Returns once the alarm has been cleared."""
        assert wait(lambda: all(self.log(member, '"message":"serving"') for member in members), 60)
        for member in members:
            self.set_flag(member, "--quota", "4MiB")
        self.cut_power("controller-0", *members)
        self.start(*members)
        self.await_members(*members)
        put = lambda key, value="x": self.call("KV/Put", pb(f1=key, f2=value))
        assert wait(lambda: put("key"), 20)
        # Each member clears one alarm at once, and the next after 10 s.
        for _ in range(8):
            put("too large", "x" * 5_000_000)
            time.sleep(1)
            if not put("probe"):
                break
        assert CONTROL or self.call("KV/DeleteRange", pb(f1="key"))
        has_alarm = lambda: 2 in unpb(self.call("Maintenance/Alarm", b""))
        self.first_is_confirmed = self.create("first")
        assert has_alarm()
        assert wait(lambda: not has_alarm(), 30)

    def create_again(self):
        """Returns the one value that was confirmed."""
        assert self.create("second") != self.first_is_confirmed, "the key was not created exactly once"
        return b"first" if self.first_is_confirmed else b"second"

    def values(self):
        read = lambda address: wait(lambda: self.store_call(address, "KV/Range", pb(f1="name")), 20)
        values = [unpb(unpb(read(address)).get(2, b"")).get(5) for address in self.addresses()]
        print("the members have", values)
        return values
