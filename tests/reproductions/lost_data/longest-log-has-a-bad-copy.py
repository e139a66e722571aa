"""As in compaction-hides-a-bad-copy, but the joiner leads when the power fails, and has an entry that the others lack. So its log is the
longest, its copy founds the store though it was never compared, and the wrong key is gone. With --control no bit goes bad. Needs
python3-grpcio."""

import os
import signal
import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb, unpb, wait
from rig.store_members import MEMBERS


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        leader, joiner = c.prepare()
        c.start(joiner)
        supervisor, deadline = c.program(joiner)["pid"], time.monotonic() + 60
        while not c.etcd_pid(joiner):
            assert time.monotonic() < deadline, "the member has not joined"
            time.sleep(0.001)
        os.kill(supervisor, signal.SIGSTOP)
        c.await_members()
        # A controller does this every 30 s.
        assert c.ask(leader, "KV/Put", pb(f1="age"))
        assert c.ask(leader, "KV/Compact", pb(f1=c.status(leader)["revision"], f2=1))
        address = c.addresses()[MEMBERS.index(joiner)]
        ask_joiner = lambda method, request=b"": c.store_call(address, method, request, name=c.status_name)
        joiners_id = unpb(unpb(wait(lambda: ask_joiner("Maintenance/Status"), 30))[1])[2]

        def joiner_leads():
            for each in c.addresses():
                c.store_call(each, "Maintenance/MoveLeader", pb(f1=joiners_id), name=c.status_name)
            time.sleep(1)
            return (c.status(joiner) or {}).get("leads")

        assert wait(joiner_leads, 30)
        c.cut_power(*(member for member in MEMBERS if member != joiner))
        assert not ask_joiner("KV/Put", pb(f1="age"))
        c.cut_power(joiner)
        c.start(*MEMBERS)
        return not c.all_have_the_other_key()


finish(main)
