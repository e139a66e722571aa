"""The controllers have been upgraded, but not the machine that takes the backups. Its `baton cluster backup` exits with 0, and keeps
the checksum at the end of each value; this script puts those into a backup as it would. `baton cluster restore` takes that file and
exits with 0 too, but no controller can use what it wrote. With --control the backup is left as it is."""

import struct
from pathlib import Path

from rig.checksums import hash_of, with_checksum
from rig.cluster import finish, pb, unpb, varint, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def items_in(data):
    while data:
        width = next(i for i, byte in enumerate(data, 1) if byte < 128)
        end = width + unpb(b"\x08" + data[:width])[1]
        yield unpb(data[width:end])
        data = data[end:]


def keep_checksums(file):
    items, whole = [], 0
    for item in list(items_in(file.read_bytes()))[:-1]:
        key, value = item[1], item.get(2, b"")
        value = with_checksum(key, value)
        items.append(pb(f1=key, f2=value))
        whole = hash_of(key, value, whole)
    items.append(varint(3 << 3 | 1) + struct.pack("<Q", whole))
    file.write_bytes(b"".join(varint(len(item)) + item for item in items))


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        if not CONTROL:
            keep_checksums(Path(c.top, "backup"))
        c.power_off("host-0")
        c.lose_store_and_restore(c.top + "/backup")
        c.start("host-0")
        if wait(lambda: c.vm_state("db") == "MISSING" and set(c.hosts().values()) == {"UP"}, 30):
            c.say("vm", "recover", "db")
        c.say("cluster", "show")
        return not wait(lambda: c.serves("db", 1, 111), 30)


finish(main)
