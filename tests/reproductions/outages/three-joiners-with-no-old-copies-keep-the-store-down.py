"""As in three-joiners-keep-the-store-down, but the first two members have lost their disks, so no old copy bears out their new ones. The
third restarts with its disk, and joins them. It is then chance whether all three ever wait at once, so it must not join until the store has
been founded again. Needs python3-grpcio."""

import json
import os
import signal

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        times = lambda member, message: [json.loads(line)["time"] for line in c.log(member, '"message":"' + message)]
        c.two_join_unchecked(with_empty_disks=True)
        c.cut_power("store-2")
        earlier_joins = len(times("store-2", "joining"))
        for member in MEMBERS[:2]:
            os.kill(c.program(member)["pid"], signal.SIGCONT)
        c.start("store-2")
        confirms = lambda address: wait(lambda: c.store_call(address, "KV/Put", pb(f1="age")), 90)
        serve = all(map(confirms, c.addresses()))
        for member in MEMBERS:
            print(*c.log(member, '"message"')[-10:], sep="\n")
        founded = max(time for member in MEMBERS for time in times(member, "founding"))
        return not serve or any(time < founded for time in times("store-2", "joining")[earlier_joins:])


finish(main)
