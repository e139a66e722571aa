"""The store comes up on another cluster's disk, whose revision is higher, and the operator mounts the right one, as the runbook
says. The controller serves again, but goes on asking to compact at the other disk's revision, which this store has not reached.
So old history fills the quota, its space never comes back, and no guest's write is confirmed again. The quota is 8 MiB here.
With --control the controller is restarted once the right disk is mounted. Needs python3-grpcio."""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, wait
from rig.site_events import SMALL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1) as c, Stores("--hosts", 1) as other:
        c.run("vm", "create", "db", *SMALL)
        other.await_members("store-0")
        with ThreadPoolExecutor(16) as pool:  # As if that cluster had run for ten minutes.
            list(pool.map(lambda _: other.store_call(other.addresses()[0], "KV/Put", pb(f1="age")), range(4000)))
        other.run("down", "--keep")

        c.stop("store-0")
        c.set_flag("store-0", "--quota", "8MiB")
        shutil.copytree(c.data("store-0"), c.top + "/right")
        shutil.copytree(other.data("store-0"), c.top + "/wrong")
        c.mount_store_disk("wrong")
        c.start("store-0")
        assert wait(
            lambda: c.ask("cluster", "show").get("state") == "OTHER_CLUSTER", 20
        ), "the wrong disk is not noticed"
        c.stop("store-0")
        c.mount_store_disk("right")
        if "--control" in sys.argv:
            c.restart("controller-0")
        c.start("store-0")
        c.confirmed_write("host-0", "db", 1, 1)
        print("on the right disk again, writes are confirmed")

        for _ in range(200):  # Old history, faster than guests make it: one key is overwritten until the store is full.
            if c.store_call(c.addresses()[0], "KV/Put", pb(f1="history", f2=bytes(100_000))) is None:
                break
        began = time.monotonic()
        time.sleep(1)
        confirmed = c.managed_write("host-0", "db", 1, 2, 90)
        print(
            f"write, {time.monotonic() - began:.0f} s after old history filled the store:",
            confirmed,
            c.status("store-0"),
        )
        return not confirmed


finish(main)
