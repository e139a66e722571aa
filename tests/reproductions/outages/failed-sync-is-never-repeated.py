"""One host of three has a full data disk for a few seconds, during which another is fenced. The controller asks the full
host once to sync the store's position, which fails. It is never asked again, and does not try again, so the fenced host's VM
stays down for good, although the disk has room again and nothing else is wrong. With --control the disk is never full."""

import contextlib
import glob
import sys
import time

from rig.cluster import wait
from rig.data_path import in_own_network
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3) as c:
        disk = c.dir + "/host-1/data"
        c.stop("host-1")
        c.small_disk(disk, "1m")
        c.start("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        assert wait(lambda: c.kept_by("host-1"), 10)
        time.sleep(2)
        if "--control" not in sys.argv:
            with open(disk + "/filler", "wb", buffering=0) as filler:
                for _ in range(20):
                    with contextlib.suppress(OSError):
                        for _ in range(300):
                            filler.write(bytes(4096))
                    time.sleep(0.1)
        run = c.run_of("host-0")
        c.power_off("host-0")
        c.run("host", "fence", "host-0", "--powered-off", *run, "--timeout", "30s")
        time.sleep(3)
        open(disk + "/filler", "w").close()
        synced = lambda: [open(file, "rb").read() for file in glob.glob(disk + "/.store-position.synced")]
        before = synced()
        resumed = wait(lambda: c.serves("db", 1, 111) and synced() != before, 45)
        print("resumed, and synced, within 45 s of the disk having room:", bool(resumed))
        if not resumed:
            c.say("host", "list")
            c.say("vm", "show", "db")
            c.say("cluster", "show")
        return not resumed


in_own_network(main)
