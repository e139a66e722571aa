"""As in bad-last-entry-is-lost-beside-a-full-disk, a write is on two logs of three, the power fails, and store-1 comes back with too little room to
run etcd. But the bit that goes bad in store-0's log is in the entry's length. That log passes for torn, not garbled, so store-1's longer one is passed
over, and the store starts without the write. With --control no bit goes bad. With --bad-database store-1 has room, and a bad bit in its database.
Needs python3-grpcio."""

import glob
import os
import shutil
import signal
import sys
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores

VALUE = b"confirmed " * 150


def flip_each(path, text, offset):
    with open(path, "r+b") as file:
        contents, at = file.read(), -1
        assert text in contents
        while (at := contents.find(text, at + 1)) >= 0:
            file.seek(at + offset)
            file.write(bytes([contents[at + offset] ^ 0x40]))


def flip_the_length(path, text):
    """Of the frame that holds the text."""
    with open(path, "r+b") as file:
        contents, at = file.read(), 0
        while True:
            size = int.from_bytes(contents[at : at + 7], "little")
            assert size
            if text in contents[at : at + 8 + size]:
                break
            at += 8 + size + -size % 8
        file.seek(at + 1)
        file.write(bytes([contents[at + 1] ^ 0x40]))


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 30)
        c.cut_power("controller-0", "store-2")
        assert call("KV/Put", pb(f1="earlier", f2="value"))
        databases = [c.data(member) + "/live/member/snap/db" for member in MEMBERS[:2]]
        etcds = [c.etcd_pid(member) for member in MEMBERS[:2]]
        # The databases take in a write up to 0.1 s after the logs do.
        for attempt in range(20):
            time.sleep(1)
            key = f"key-{attempt:02}".encode()
            assert call("KV/Put", pb(f1=key, f2=key + VALUE))
            for pid in etcds:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1)
            if key not in open(databases[0], "rb").read():
                break
            for pid in etcds:
                os.kill(pid, signal.SIGCONT)
        c.cut_power(*MEMBERS[:2])
        if not CONTROL:
            flip_the_length(max(glob.glob(c.data("store-0") + "/live/member/wal/*.wal")), key + VALUE)
        if "--bad-database" in sys.argv:
            flip_each(databases[1], b"\n\7earlier", 0)
        else:
            shutil.move(c.data("store-1"), c.top + "/moved")
            os.mkdir(c.data("store-1"))
            c.small_disk(c.data("store-1"), "150m")
            shutil.copytree(
                c.top + "/moved/live/member", c.data("store-1") + "/live/member", ignore=shutil.ignore_patterns("*.tmp")
            )
            shutil.copytree(
                c.top + "/moved", c.data("store-1"), ignore=shutil.ignore_patterns("member"), dirs_exist_ok=True
            )
        c.start(*MEMBERS)
        answer = call("KV/Range", pb(f1=key))
        for member in MEMBERS:
            print(member, *c.log(member, '"message"')[-5:], sep="\n  ")
        print("the store waits" if not answer else f"the store serves, and has the confirmed write: {VALUE in answer}")
        assert answer or not CONTROL
        return bool(answer) and VALUE not in answer


finish(main)
