"""As in unchecked-copy-founds-the-store, but only the two other members lose power. The joiner finds nobody to compare its copy with,
and takes that for agreement. When they are back it founds the store, and the wrong key is gone. With --control no bit goes bad. Needs
python3-grpcio."""

import os
import signal
import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, wait
from rig.store_members import MEMBERS


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        _, joiner = c.prepare()
        others = [member for member in MEMBERS if member != joiner]
        c.start(joiner)
        supervisor, deadline = c.program(joiner)["pid"], time.monotonic() + 60
        while not c.etcd_pid(joiner):
            assert time.monotonic() < deadline, "the member has not joined"
            time.sleep(0.001)
        os.kill(supervisor, signal.SIGSTOP)
        c.await_members()
        assert wait(lambda: len({(c.status(member) or {}).get("index") for member in MEMBERS}) == 1, 30)
        time.sleep(1)
        c.cut_power(*others)
        os.kill(supervisor, signal.SIGCONT)
        time.sleep(3)
        c.start(*others)
        return not c.all_have_the_other_key()


finish(main)
