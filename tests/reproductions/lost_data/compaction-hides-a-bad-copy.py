"""As in unchecked-copy-founds-the-store, but the store compacts its history before the power fails. That takes the bad record out of the
leader's database, so no member is damaged. The copy that was never compared founds the store, and the wrong key is gone. With --control
no bit goes bad. Needs python3-grpcio."""

import os
import signal
import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        # Of equal logs, that of the first name founds the store. So store-0 must not lead, and then it is the joiner.
        c.await_members()
        while wait(lambda: c.status("store-0"), 30)["leads"]:
            c.restart("store-0")
            c.await_members()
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
        assert wait(lambda: len({(c.status(member) or {}).get("index") for member in MEMBERS}) == 1, 30)
        time.sleep(1)
        c.cut_power(*MEMBERS)
        c.start(*MEMBERS)
        return not c.all_have_the_other_key()


finish(main)
