"""As in bad-length-is-lost-beside-a-full-disk, a write is on two logs of three, and the power fails. store-1's disk is lost. In store-0's log one bit
goes bad in the type of that entry's record, which no checksum covers, so it passes for a record of Raft's state. The log seems whole, and one entry
shorter. It vouches for the store, which starts without the write. With --control no bit goes bad. Needs python3-grpcio."""

import glob
import os
import shutil
import signal
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores

VALUE = b"confirmed " * 20
ENTRY, STATE = b"\x08\x02", b"\x08\x03"


def flip_the_type(path, text):
    """Of the record that holds the text."""
    with open(path, "r+b") as file:
        contents, at = file.read(), 0
        while True:
            size = int.from_bytes(contents[at : at + 7], "little")
            assert size
            if text in contents[at : at + 8 + size]:
                break
            at += 8 + size + -size % 8
        assert contents[at + 8 : at + 10] == ENTRY
        file.seek(at + 8)
        file.write(STATE)


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 30)
        c.cut_power("controller-0", "store-2")
        assert call("KV/Put", pb(f1="earlier", f2="value"))
        etcds = [c.etcd_pid(member) for member in MEMBERS[:2]]
        # The databases take in a write up to 0.1 s after the logs do.
        for attempt in range(20):
            time.sleep(1)
            key = f"key-{attempt:02}".encode()
            assert call("KV/Put", pb(f1=key, f2=key + VALUE))
            for pid in etcds:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1)
            if key not in open(c.data("store-0") + "/live/member/snap/db", "rb").read():
                break
            for pid in etcds:
                os.kill(pid, signal.SIGCONT)
        c.cut_power(*MEMBERS[:2])
        if not CONTROL:
            flip_the_type(max(glob.glob(c.data("store-0") + "/live/member/wal/*.wal")), key + VALUE)
        shutil.rmtree(c.data("store-1"))
        c.start(*MEMBERS)
        answer = call("KV/Range", pb(f1=key))
        for member in MEMBERS:
            print(member, *c.log(member, '"message"')[-3:], sep="\n  ")
        print("the store waits" if not answer else f"the store serves, and has the confirmed write: {VALUE in answer}")
        assert answer or not CONTROL
        return bool(answer) and VALUE not in answer


finish(main)
