"""A store with the journals of 200,000 VMs, the fleet in docs/results.md, is backed up while a guest writes. The store is then lost
and restored, and must hold every journal again. As in large-store-cannot-be-backed-up, each journal has 32 entries, which are put
straight into the store. Needs python3-grpcio, 6 GiB of memory and some minutes, so it is run by hand."""

import concurrent.futures
import time

from rig.checksums import filler
from rig.cluster import finish, pb, unpb, wait
from rig.site_events import SMALL
from rig.store_members import Stores

KEYS = 200_000 * 32


def main():
    with Stores("--hosts", 1) as c, concurrent.futures.ThreadPoolExecutor() as pool:
        c.run("vm", "create", "db", *SMALL)
        for first in range(0, KEYS, 10_000):
            assert c.store_call(c.addresses()[0], "KV/Txn", filler(first, 10_000), timeout=30), "cannot fill the store"
        c.confirmed_write("host-0", "db", 1, 111)

        start, writes = time.monotonic(), 0
        backup = pool.submit(c.run, "cluster", "backup", c.top + "/backup", check=False, timeout=250)
        while not backup.done():
            c.confirmed_write("host-0", "db", 2, writes := writes + 1)
        print(f"after {time.monotonic() - start:.0f} s and {writes} writes:", backup.result())
        if backup.result().returncode != 0:
            return True

        start = time.monotonic()
        c.lose_store_and_restore(c.top + "/backup", timeout=900)
        print(f"restored in {time.monotonic() - start:.0f} s")
        count_only = pb(f1="journal/vm-", f2="journal/vm.", f9=1)
        count = unpb(c.store_call(c.addresses()[0], "KV/Range", count_only, timeout=60)).get(4)
        print(f"the store has {count} of {KEYS} entries")
        c.confirmed_write("host-0", "db", 3, 333, seconds=60)
        return count != KEYS or not wait(lambda: c.guest("host-0/run", "db", "read 1") == "ok 111", 20)


finish(main)
