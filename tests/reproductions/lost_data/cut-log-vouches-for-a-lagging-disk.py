"""One member of three lags, and the two others confirm a write. After a power cut, one of those has an empty disk, and the other a
bad bit early in its log. It knows that it is damaged, and its database still has the write. But its log now ends at the bad bit, so
it vouches for the member that lags. The store starts without the write and with no operator's word, and the last copy of it is deleted.
With --control the bad bit is in the database instead, and the store waits. Needs python3-grpcio."""

import glob
import os
import shutil
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def spoil(path, text):
    with open(path, "r+b") as file:
        contents = file.read()
        assert text in contents
        file.seek(0)
        file.write(contents.replace(text, bytes([text[0] ^ 1]) + text[1:]))


def files_with(c, text):
    paths = [path for each in MEMBERS for path in glob.glob(c.data(each) + "/**", recursive=True)]
    return [path for path in paths if os.path.isfile(path) and text in open(path, "rb").read()]


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 20)
        assert call("KV/Put", pb(f1="early", f2="an early value"))
        time.sleep(1)
        c.cut_power("store-2")
        assert call("KV/Put", pb(f1="key", f2="a confirmed value"))
        time.sleep(1)
        c.cut_power("controller-0", "store-0", "store-1")

        shutil.rmtree(c.data("store-1"))
        copy = c.data("store-0") + "/live/member"
        if CONTROL:
            spoil(copy + "/snap/db", b"consistent_index")
        else:
            spoil(max(glob.glob(copy + "/wal/*.wal")), b"an early value")
        c.start(*MEMBERS)
        answer = call("KV/Range", pb(f1="key"))
        time.sleep(5)
        print(*c.log("store-0", '"message"')[-6:], sep="\n")
        print("the store", "serves" if answer else "waits")
        print("files that still have the write:", files_with(c, b"a confirmed value"))
        return answer and b"a confirmed value" not in answer


finish(main)
