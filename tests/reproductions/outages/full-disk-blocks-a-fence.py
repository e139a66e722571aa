"""One host of four has a full data disk, which harms none of its VMs. Another dies, and is fenced. The dead host's VM is
given to a sound host and never starts there, though three hosts are up: the full host is one of three voters, cannot write
the store's position, and is never replaced. The VM is listed as STARTING with no reason. With --control the disk has room."""

import contextlib
import sys
import time

from rig.cluster import wait
from rig.data_path import in_own_network
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 4) as c:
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
        resumed = wait(lambda: c.serves("db", 1, 111), 45)
        print("resumed within 45 s of the fence:", bool(resumed))
        if not resumed:
            c.say("host", "list")
            c.say("vm", "show", "db")
            c.say("cluster", "show")
        return not resumed


in_own_network(main)
