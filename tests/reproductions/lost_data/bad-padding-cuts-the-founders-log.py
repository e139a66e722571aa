"""A write is confirmed, and is on all three logs when the power fails. One bit goes bad in store-0's log: in the byte of a frame's header
that gives its padding. baton-store ignores that byte, so the disk passes for sound and founds the store. etcd goes by it, loses its place, and cuts the
log there. The others join, and delete their sound copies. The VM is missing, and the write is lost. With --idle the store is idle
before the power fails, so its database is ahead of the cut log, and two sound disks cannot start the store. With --control no bit goes bad."""

import glob
import os
import signal
import sys
import time

from rig.cluster import finish, unpb, wait
from rig.lost_records import CONTROL
from rig.site_events import NOTE, SMALL
from rig.store_members import MEMBERS, Stores

ENTRY = 2


def log_of(c, member):
    return max(glob.glob(c.data(member) + "/live/member/wal/*.wal"))


def frames(path):
    """As (where its padding is given, that byte, its record)."""
    contents, at, found = open(path, "rb").read(1 << 20), 0, []
    while size := int.from_bytes(contents[at : at + 7], "little"):
        found.append((at + 7, contents[at + 7], unpb(contents[at + 8 : at + 8 + size])))
        at += 8 + size + -size % 8
    return found


def last_index(path):
    return max(unpb(record[3])[3] for _, _, record in frames(path) if record[1] == ENTRY)


def frame_before_the_last_write(path):
    found = frames(path)
    return found[max(i for i, (_, _, record) in enumerate(found) if NOTE in record.get(3, b"")) - 1]


def write_and_freeze(c):
    """Returns the value of a write that all three logs have, and that store-0's database has yet to take in."""
    etcds = [c.etcd_pid(member) for member in MEMBERS]
    database = c.data("store-0") + "/live/member/snap/db"
    for value in range(100, 400):
        time.sleep(0.15)
        before = open(database, "rb").read()
        c.keep_notes(value)
        for pid in etcds:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.05)
        logs_agree = len({last_index(log_of(c, member)) for member in MEMBERS}) == 1
        is_padded = frame_before_the_last_write(log_of(c, "store-0"))[1] & 1
        if logs_agree and is_padded and before == open(database, "rb").read():
            return value
        for pid in etcds:
            os.kill(pid, signal.SIGCONT)
    raise RuntimeError("no write came at the right moment")


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        c.run("vm", "create", "db", *SMALL)
        value = write_and_freeze(c)
        if "--idle" in sys.argv:
            c.cut_power("controller-0")
            for member in MEMBERS:
                os.kill(c.etcd_pid(member), signal.SIGCONT)
            time.sleep(1)
        c.cut_power(*MEMBERS, "controller-0")
        c.power_off("host-0")
        at, padding, _ = frame_before_the_last_write(log_of(c, "store-0"))
        if not CONTROL:
            with open(log_of(c, "store-0"), "r+b") as log:
                log.seek(at)
                log.write(bytes([padding ^ 1]))
        c.start(*MEMBERS, "controller-0", "host-0")
        kept = c.has_note(value, 45) and wait(lambda: c.serves("db", 1, 0), 30)
        for member in MEMBERS:
            print(member, sorted(os.listdir(c.data(member))), *c.log(member, '"message"')[-4:], sep="\n  ")
        return not kept


finish(main)
