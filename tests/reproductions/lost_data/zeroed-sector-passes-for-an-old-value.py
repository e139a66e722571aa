"""One sector of the database of the store's leader turns to zeros. It held the end of a record, with the whole
of that value's checksum. A value with neither mark nor hash passes for one from before there were checksums, so the
member finds nothing wrong. The members are then restarted one at a time, and all three end up with the damage.

With --backup no member restarts: `baton cluster backup` copies the damage and exits with 0, and that is restored. With
--control no sector is damaged."""

import shutil
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, unpb, wait
from rig.site_events import NOTE, SMALL
from rig.store_members import MEMBERS, Stores

PAGE, SECTOR, CHECKSUM = 4096, 512, 12


def leaves(file, page):
    """For each leaf under that page, its records as (key, value, where in the file the value ends)."""
    at = page * PAGE
    kind, count = struct.unpack_from("<HH", file, at + 8)
    elements, records = range(at + 16, at + 16 + 16 * count, 16), []
    for element in elements:
        if kind == 1:
            yield from leaves(file, struct.unpack_from("<Q", file, element + 8)[0])
            continue
        _, offset, key, value = struct.unpack_from("<4I", file, element)
        start = element + offset + key
        records.append((file[start - key : start], file[start : start + value], start + value))
    if records:
        yield records


def sector_with_the_end_of_an_entry(database):
    """One that holds nothing else, with the key and the value of that note."""
    file = open(database, "rb").read()
    header = max((0, PAGE), key=lambda at: struct.unpack_from("<Q", file, at + 64))
    buckets = {
        key: value for leaf in leaves(file, struct.unpack_from("<Q", file, header + 32)[0]) for key, value, _ in leaf
    }
    pages, sectors = list(leaves(file, struct.unpack_from("<Q", buckets[b"key"])[0])), {}
    for leaf in pages:
        for record in leaf:
            pair, end = unpb(record[1]), record[2]
            fits = record is leaf[-1] and leaf is not pages[-1] and CHECKSUM < end % SECTOR < len(pair.get(5, b""))
            sectors[pair[1]] = (end - end % SECTOR, pair[1], pair[5]) if fits else None
    return next((at for key, at in sectors.items() if at and key.startswith(NOTE)), None)


def write_until_a_sector_goes_bad(c, member):
    database = c.data(member) + "/live/member/snap/db"
    for turn in range(100):
        c.keep_notes(*range(60 * turn, 60 * turn + 60))
        time.sleep(0.5)
        if sector := sector_with_the_end_of_an_entry(database):
            break
    assert sector
    if "--control" not in sys.argv:
        with open(database, "r+b") as file:
            file.seek(sector[0])
            file.write(bytes(SECTOR))
    wait(lambda: c.log(member, "damaged"), 15)  # A member checks its database every 10 s.
    print(f"{member} says of its database:", c.log(member, "damaged"))
    return sector[1:]


def back_up_and_restore(c):
    if c.say("cluster", "backup", c.top + "/backup").returncode:
        return
    c.power_off("host-0")
    c.cut_power(*MEMBERS)
    for member in MEMBERS:
        shutil.rmtree(c.data(member))
    create = [*c.program("store-0")["command"], "--create", "--store-only", "--cluster-id", c.state()["id"]]
    subprocess.run(create, check=True, capture_output=True)
    c.start(*MEMBERS)
    c.run("cluster", "restore", c.top + "/backup", "--timeout", "30s")
    c.start("host-0")
    assert wait(lambda: c.ask("vm", "show", "db").get("state") == "MISSING", 40)
    assert wait(lambda: c.run("vm", "recover", "db", check=False).returncode == 0, 30)


def restart_one_at_a_time(c, members):
    for member in members:
        served = len(c.log(member, '"serving"'))
        c.restart(member)
        wait(lambda: len(c.log(member, '"serving"')) > served, 40)
        print(member, *c.log(member, "damaged")[-1:])


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.run("vm", "create", "db", *SMALL)
        if "--backup" not in sys.argv:
            with ThreadPoolExecutor(16) as pool:  # The leader then sends its database to a member that joins.
                list(pool.map(lambda _: c.store_call(c.addresses()[0], "KV/Put", pb(f1="age")), range(10200)))
            leader = next(each for each in MEMBERS if c.status(each)["leads"])
            key, value = write_until_a_sector_goes_bad(c, leader)
            restart_one_at_a_time(c, [each for each in MEMBERS if each != leader] + [leader])
            c.power_off("host-0")
            c.start("host-0")
        else:
            key, value = write_until_a_sector_goes_bad(c, "store-0")
            back_up_and_restore(c)
        is_whole = lambda at: value in (c.store_call(at, "KV/Range", pb(f1=key)) or b"")
        kept = wait(lambda: c.serves("db", 1, 0) and all(map(is_whole, c.addresses())), 30)
        c.say("vm", "show", "db")
        return not kept


finish(main)
