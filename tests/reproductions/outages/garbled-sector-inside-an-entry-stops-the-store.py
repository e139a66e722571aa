"""The power fails while two members of three write an entry of several sectors. Each disk leaves garbage in one sector, and has written the
others. Every confirmed write is still on every disk. But the two call themselves damaged, and the store waits for --accept-data-loss.
With --control that sector is left unwritten. Needs python3-grpcio."""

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
        for member in MEMBERS[:2]:
            with open(max(glob.glob(c.data(member) + "/live/member/wal/*.wal")), "r+b") as log:
                at = end_of(log.read())
                log.seek(at)
                log.write(struct.pack("<Q", 2000) + b"v" * 2000)
                log.seek((at // 512 + 1) * 512)
                log.write(bytes(512) if CONTROL else random.Random(1).randbytes(512))
        c.start(*MEMBERS)
        answer = call("KV/Range", pb(f1="key"))
        print(*c.log("store-2", '"message"')[-4:], sep="\n")
        return b"confirmed" not in (answer or b"")


finish(main)
