"""As in joiners-keep-each-other-from-serving, but a key is erased while the first member is down, so that its own old copy cannot bear out
the new one. It looks at that only when the second has joined too, and the third is dead. The second's old copy has the erasure, so the two
can serve. With --control the third does not die. Needs python3-grpcio."""

import os
import signal

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        c.two_join_unchecked()
        if CONTROL:
            os.kill(c.program("store-2")["pid"], signal.SIGCONT)
        else:
            c.cut_power("store-2")
        for member in ("store-0", "store-1"):
            os.kill(c.program(member)["pid"], signal.SIGCONT)
        confirms = lambda address: wait(lambda: c.store_call(address, "KV/Put", pb(f1="age")), 30)
        serve = all(map(confirms, c.addresses()[:2]))
        for member in ("store-0", "store-1"):
            print(*c.log(member, '"message"')[-7:], sep="\n")
        return not serve or c.has("store-0", "key-2", b"confirmed")


finish(main)
