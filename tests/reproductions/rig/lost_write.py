"""A store member whose disk has lost the write of one page, and shows that only once its history has been compacted. The page cache can hide
a lost write for so long, and in a large database the checks are further apart than the compactions."""

import os
import shutil
import signal
import struct
import time

from rig.bad_erasure import BadErasure
from rig.checksums import put_request
from rig.cluster import pb, unpb, wait
from rig.lost_records import CONTROL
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


def leaves(file, page=None):
    if page is None:
        header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
        buckets = dict(elements(file, struct.unpack_from("<Q", file, header + 32)[0]))
        page = struct.unpack_from("<Q", buckets[b"key"])[0]
    children = [child for _, child in elements(file, page) if isinstance(child, int)]
    return [leaf for child in children for leaf in leaves(file, child)] if children else [page]


def without_its_last_record(file, page):
    """The leaf as it was before that record was added."""
    records = list(elements(file, page))[:-1]
    header, data = bytearray(file[page * PAGE : page * PAGE + 16]), b""
    struct.pack_into("<H", header, 10, len(records))
    for i, (key, value) in enumerate(records):
        header += struct.pack("<4I", 0, 16 * (len(records) - i) + len(data), len(key), len(value))
        data += key + value
    return (bytes(header) + data).ljust(PAGE, b"\0")


class LostWrite(BadErasure):
    def go_on_without_the_controller(self):
        assert wait(lambda: all(self.log(member, '"message":"serving"') for member in MEMBERS), 60)
        self.cut_power("controller-0")

    def leader_first(self):
        leader = self.leader()
        return sorted(MEMBERS, key=lambda each: each != leader)

    def put_many_keys(self, member):
        """Returns the revision of the last."""
        for number in range(400):
            answer = self.ask(member, "KV/Put", put_request(b"state/key-%03d" % number, b"confirmed"))
        return unpb(unpb(answer)[1])[3]

    def lose_the_newest_write(self, member):
        self.lose_one_of_them(member, prefix=b"", leaf=-1)

    def lose_one_of_them(self, member, prefix=b"state/key-", leaf=-3):
        """Returns its key."""
        time.sleep(1)
        with open(self.data(member) + "/live/member/snap/db", "r+b") as database:
            file = database.read()
            last_key = lambda page: unpb(list(elements(file, page))[-1][1])[1]
            page = [page for page in leaves(file) if last_key(page).startswith(prefix)][leaf]
            if not CONTROL:
                database.seek(page * PAGE)
                database.write(without_its_last_record(file, page))
        return last_key(page)

    def await_an_etcd(self, *members):
        """Returns the first of them that starts one."""
        deadline = time.monotonic() + 60
        while not (member := next(filter(self.etcd_pid, members), None)):
            assert time.monotonic() < deadline, "no etcd has started"
        return member

    def lose_the_sender_of_a_short_copy(self, sender, joiner):
        """The joiner is about to start its etcd. The sender's disk loses `state/last`, the power fails before the joiner has compared
        its copy, and that disk does not come back."""
        self.await_an_etcd(joiner)
        etcd = self.etcd_pid(joiner)
        for pid in (etcd, self.program(joiner)["pid"], self.program(sender)["pid"]):
            os.kill(pid, signal.SIGSTOP)
        self.lose_the_newest_write(sender)
        os.kill(etcd, signal.SIGCONT)
        self.await_members(joiner)
        self.cut_power(*MEMBERS)
        shutil.rmtree(self.data(sender))

    def starts_without_the_last_key(self, joiner, third):
        """To wait is right only if a write was lost."""
        self.start(*MEMBERS)
        waits = lambda: self.log(joiner, "no other disk is recent enough") or self.log(third, "only a minority")
        assert wait(lambda: self.status(joiner) or waits(), 60), "the store neither serves nor says that it waits"
        return not self.has(joiner, "state/last", b"confirmed") if self.status(joiner) else CONTROL

    def lose_a_compacted_write(self, member):
        """Returns the key that it held. No controller may be running."""
        revision = self.put_many_keys(member)
        time.sleep(15)  # Baton would wait for 30 s or more.
        assert self.ask(member, "KV/Compact", pb(f1=revision, f2=1))
        return self.lose_one_of_them(member)
