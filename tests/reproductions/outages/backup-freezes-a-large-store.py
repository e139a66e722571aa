"""`baton cluster backup` has etcd count all its keys in one call, and etcd applies no write meanwhile. In a large store that takes longer
than the 3 s which the command allows, so it asks each member in turn, and then again. With no fault at all, the API answers UNAVAILABLE,
guests' writes wait, and controllers hang up on their hosts. That breaks "take a backup while the cluster runs".
The store has the journals of 100,000 VMs, half of full_size_backup.py; keys=N gives another size, and members=3 a larger store. It takes 150 s.
With --control, no backup is taken."""

import concurrent.futures
import time

from rig.heavy_load import CONTROL, Api, Loaded, option, pb
from rig import cluster
from rig.checksums import with_checksum
from rig.cluster import finish
from rig.site_events import SMALL
from rig.store_members import Stores

KEYS = option("keys", 100_000 * 32)

TIMED = True
ALONE = True


class Cluster(Loaded, Stores):
    pass


def filler(first, count):
    """As rig.checksums.filler, but the guests take turns to write, so that neighbouring keys are not neighbours in etcd's memory."""
    vms = KEYS // 32
    keys = (b"journal/vm-%06d/0/%020d" % (i * 7919 % vms, i // vms) for i in range(first, first + count))
    before, rest = cluster.pb(f2=cluster.pb(f2=cluster.pb(f1=b"K" * 40, f2=b"V" * 30))).split(b"K" * 40)
    return b"".join(before + key + rest[:-30] + with_checksum(key, bytes(18)) for key in keys)


def main():
    with Cluster(
        "--hosts", 1, "--store-members", option("members", 1)
    ) as c, concurrent.futures.ThreadPoolExecutor() as pool:
        c.run("vm", "create", "db", *SMALL)
        for first in range(0, KEYS, 10_000):
            assert c.store_call(c.addresses()[0], "KV/Txn", filler(first, 10_000), timeout=60), "cannot fill the store"
        api = Api(c)
        get = api.method("GetVm")

        def look(is_over):
            """The longest wait for a guest's write, and the reads that failed."""
            longest, reads = 0, []
            while not is_over():
                began = time.monotonic()
                reads.append(get.future(pb.GetRequest(name="db"), timeout=30))
                assert c.guest("host-0/run", "db", f"write 1 {len(reads)}", timeout=90) == "ok"
                longest = max(longest, time.monotonic() - began)
                time.sleep(0.05)
            failed = [read.details() for read in reads if read.exception()]
            print(
                f"  the longest write took {longest:.1f} s, and {len(failed)} of {len(reads)} reads failed {failed[:1]}"
            )
            return longest, failed

        print(f"With {KEYS} keys, at rest:")
        time.sleep(10)
        longest, failed = look(pool.submit(time.sleep, option("rest", 15)).done)
        assert longest < 1.5 and not failed, "the machine is too busy to tell"
        lost = len(c.log("host-0", "controller_lost"))
        print("Still at rest:" if CONTROL else "During a backup:")
        began = time.monotonic()
        work = (
            pool.submit(time.sleep, 30)
            if CONTROL
            else pool.submit(c.run, "cluster", "backup", c.top + "/backup", check=False, timeout=200)
        )
        longest, failed = look(work.done)
        print(f"  after {time.monotonic() - began:.0f} s: {work.result()}")
        print(f"  the host lost its controller {len(c.log('host-0', 'controller_lost')) - lost} times")
        return longest > 3 or bool(failed)


finish(main)
