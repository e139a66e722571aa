"""A store with the journals of 70,000 VMs, a third of the fleet in docs/results.md, cannot be backed up. The listing takes longer
than the 30 to 60 s of history that are kept, so the revision that it reads at is compacted, it starts again from its first
page, and the command says that the store did not answer. A VM that has run for a while has 32 entries on average: each checkpoint
adds one, and the 64th replaces them all. Here they are put straight into the store. With --control there are a quarter as many.
Needs python3-grpcio, and 2 GiB of memory."""

import sys
import time

from rig.checksums import filler
from rig.cluster import finish
from rig.site_events import SMALL
from rig.store_members import Stores

TIMED = True
KEYS = 560_000 if "--control" in sys.argv else 2_240_000


def main():
    began = time.monotonic()
    with Stores("--hosts", 1, "--controller-count", 3) as c:
        c.run("vm", "create", "db", *SMALL)
        for first in range(0, KEYS, 10_000):
            assert c.store_call(c.addresses()[0], "KV/Txn", filler(first, 10_000), timeout=30), "cannot fill the store"
        c.restart("controller-1")  # Controllers do not all start, and so compact, at the same moment.
        c.confirmed_write("host-0", "db", 1, 1)
        start = time.monotonic()
        print(f"the store holds {c.status('store-0')['bytes'] >> 20} MiB, and confirms writes")
        done = c.run("cluster", "backup", c.top + "/backup", check=False, timeout=began + 115 - start)
        print(f"after {time.monotonic() - start:.0f} s, exit {done.returncode}: {done.stdout}{done.stderr}")
        return done.returncode != 0


finish(main)
