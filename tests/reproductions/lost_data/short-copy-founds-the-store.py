"""As in lost-newest-page-is-copied-by-a-joiner, the leader's disk loses the write of its newest page, and a follower restarts and is sent that
database. Before it has compared its copy, the power fails: first at the third member, and then at the other two. The leader's disk does not come back.
The joiner's log is the longest. The third disk has the write, but is asked only whether it agrees up to the joiner's revision. So the short copy founds
the store, and the sound copy is deleted. With --no-disk-is-lost the follower was down before the write, and keeps its power when the others lose
theirs. It finds no member serving, goes by the old copies, and counts as compared. With --lagging the third disk has the write only in its log.
With --control no write is lost. Needs python3-grpcio."""

import os
import shutil
import signal
import struct
import sys
import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import NOTE, SMALL
from rig.store_members import MEMBERS

PAGE = 4096
LAGGING = "--lagging" in sys.argv
NO_DISK_IS_LOST = "--no-disk-is-lost" in sys.argv


def elements(file, page):
    """As (key, value) on a leaf, and (key, child) on a branch."""
    kind, count = struct.unpack_from("<HH", file, page * PAGE + 8)
    for at in range(page * PAGE + 16, page * PAGE + 16 + 16 * count, 16):
        if kind == 1:
            offset, key, child = struct.unpack_from("<IIQ", file, at)
            yield file[at + offset : at + offset + key], child
        elif kind == 2:
            _, offset, key, value = struct.unpack_from("<4I", file, at)
            yield file[at + offset : at + offset + key], file[at + offset + key : at + offset + key + value]


def newest_page(file):
    header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
    page = struct.unpack_from("<Q", dict(elements(file, struct.unpack_from("<Q", file, header + 32)[0]))[b"key"])[0]
    while isinstance(last := list(elements(file, page))[-1][1], int):
        page = last
    return page


def write_until_the_newest_page_replaces_itself(c, path):
    """Returns the last value, the page, and what it held before."""
    controller = c.program("controller-0")["pid"]
    for value in range(100, 200):
        before = open(path, "rb").read()
        os.kill(controller, signal.SIGCONT)
        c.keep_notes(value)
        os.kill(controller, signal.SIGSTOP)
        time.sleep(0.5)
        after = open(path, "rb").read()
        page = newest_page(after)
        was, now = list(elements(before.ljust(len(after), b"\0"), page)), list(elements(after, page))
        if was and was == now[: len(was)] and any(NOTE in record for _, record in now[len(was) :]):
            return value, page, before[page * PAGE : (page + 1) * PAGE]
    raise RuntimeError("the newest page never took the place of an older version of itself")


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.put_keys("store-0", 10200)
        c.run("vm", "create", "db", *SMALL)
        leader = c.leader()
        joiner, third = (each for each in MEMBERS if each != leader)
        if NO_DISK_IS_LOST:
            time.sleep(1)
            c.cut_power(joiner)
            for value in range(20):
                c.keep_notes(value)
        path = c.data(leader) + "/live/member/snap/db"
        if LAGGING:
            os.kill(c.etcd_pid(third), signal.SIGSTOP)
            lagging = open(c.data(third) + "/live/member/snap/db", "rb").read()
            os.kill(c.etcd_pid(third), signal.SIGCONT)
        value, page, earlier = write_until_the_newest_page_replaces_itself(c, path)
        c.cut_power("controller-0")
        confirmed = c.status(leader)["revision"]
        if not CONTROL:
            with open(path, "r+b") as database:
                database.seek(page * PAGE)
                database.write(earlier)
        c.cut_power(joiner)
        c.start(joiner)
        deadline = time.monotonic() + 60
        while not c.etcd_pid(joiner):
            assert time.monotonic() < deadline, "the member has not joined"
            time.sleep(0.001)
        os.kill(c.program(joiner)["pid"], signal.SIGSTOP)
        c.cut_power(third)
        c.await_members(joiner)
        time.sleep(0.5)
        c.power_off("host-0")
        if LAGGING:
            with open(c.data(third) + "/live/member/snap/db", "wb") as database:
                database.write(lagging)
        if NO_DISK_IS_LOST:
            c.cut_power(leader)
            c.start(third)
            time.sleep(1)
            os.kill(c.program(joiner)["pid"], signal.SIGCONT)
            time.sleep(3)
            c.start(leader)
        else:
            c.cut_power(leader, joiner)
            shutil.rmtree(c.data(leader))
            c.start(*MEMBERS)
        serves = wait(lambda: all(map(c.status, MEMBERS)), 45)
        for member in MEMBERS:
            print(member, sorted(os.listdir(c.data(member))), *c.log(member, '"message"')[-4:], sep="\n  ")
        if not serves:
            assert not CONTROL
            return print("the store waits")
        revision = c.status(joiner)["revision"]
        print(f"revision {confirmed} was confirmed, and the store serves at {revision}")
        c.start("controller-0", "host-0")
        return revision < confirmed or c.has_note(value) is False


finish(main)
