"""The power fails while all three members write an entry, and each disk leaves garbage in the sectors that it was writing. Every
confirmed write is still on every disk. But all three call themselves damaged, and the store stays down.
With --control the sectors are left unwritten. Needs python3-grpcio."""

import glob
import random
import struct

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def end_of(log):
    at = 0
    while size := struct.unpack_from("<Q", log, at)[0] & (2**56 - 1):
        at += 8 + size + -size % 8
    return at


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 20)
        assert call("KV/Put", pb(f1="key", f2="confirmed"))
        c.cut_power("controller-0", *MEMBERS)
        for member in MEMBERS:
            with open(max(glob.glob(c.data(member) + "/live/member/wal/*.wal")), "r+b") as log:
                at = end_of(log.read())
                log.seek(at)
                log.write(struct.pack("<Q", 800).ljust(512 - at % 512, b"v"))
                log.write(bytes(1024) if CONTROL else random.Random(1).randbytes(1024))
        c.start(*MEMBERS)
        answer = call("KV/Range", pb(f1="key"))
        print(*c.log("store-0", '"message"')[-4:], sep="\n")
        return b"confirmed" not in (answer or b"")


finish(main)
