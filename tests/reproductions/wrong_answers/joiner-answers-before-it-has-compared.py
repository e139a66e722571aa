"""As in joiner-copies-a-bad-erasure, but a client asks the joiner as soon as it answers. Its etcd lets clients in before the copy has been
compared, and says that a confirmed key does not exist. With --control no bit goes bad. Needs python3-grpcio."""

import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb
from rig.store_members import MEMBERS


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        _, joiner = c.prepare()
        address = c.addresses()[MEMBERS.index(joiner)]
        c.start(joiner)
        end = time.monotonic() + 15
        while time.monotonic() < end:
            answer = c.store_call(address, "KV/Range", pb(f1="key-3"), timeout=2)
            if answer and b"confirmed" not in answer:
                return True
            time.sleep(0.01)
        return False


finish(main)
