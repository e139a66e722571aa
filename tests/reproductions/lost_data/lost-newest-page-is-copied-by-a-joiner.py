"""The leader's disk loses one write of one page: the database's newest, which keeps an older version of itself, without the last confirmed
write. The controller is down, so no revision follows, and no check sees a gap. A follower restarts and is sent that database. It is then at an earlier
revision than the others, and compares keys only as of that one, so it serves without the write. The other members restart in turn. The write is then
on no disk, and after a reboot the VM is missing. With --control no write is lost. Needs python3-grpcio."""

import os
import signal
import struct
import time

from rig.bad_erasure import BadErasure
from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import NOTE, SMALL
from rig.store_members import MEMBERS

PAGE = 4096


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
        path = c.data(leader) + "/live/member/snap/db"
        value, page, earlier = write_until_the_newest_page_replaces_itself(c, path)
        c.cut_power("controller-0")
        if not CONTROL:
            with open(path, "r+b") as database:
                database.seek(page * PAGE)
                database.write(earlier)
        for member in sorted(MEMBERS, key=lambda each: each == leader):
            served = len(c.log(member, '"message":"serving"'))
            c.restart(member)
            assert wait(lambda: len(c.log(member, '"message":"serving"')) > served, 60)
            c.await_members()
            print(member, "has restarted. Revisions:", [(c.status(each) or {}).get("revision") for each in MEMBERS])
        for member in MEMBERS:
            print(member, *c.log(member, '"message"')[-9:], sep="\n  ")
        c.power_off("host-0")
        c.start("controller-0", "host-0")
        kept = all(map(c.has_note, range(100, value + 1))) and wait(lambda: c.runners("db"), 30)
        c.say("vm", "show", "db")
        return not kept


finish(main)
