"""The guests' storage is lost. An operator creates an empty one, and restarts the agents. A VM that has moved writes its journal again. One
that never has is given claim 1 a second time, and so notices nothing. Its clients wait for ever, and after a crash it starts blank,
though a copy with every write had outlived the storage. With --control the VM has moved once."""

import os
import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL, Site

HOSTS = ("host-0", "host-1")


def main():
    with Site("--hosts", len(HOSTS)) as c:
        c.run("vm", "create", "db", "--on", "host-1" if CONTROL else "host-0", *SMALL)
        if CONTROL:
            c.run("migrate", "db", "--to", "host-0")
        c.run("vm", "write", "db", 1, 111)
        for host in HOSTS:
            c.stop(host)
        shutil.rmtree(storage := c.dir + "/storage")
        os.mkdir(storage)
        c.run("storage", "create", storage, "--cluster-id", c.state()["id"])
        c.start(*HOSTS)
        assert wait(lambda: os.path.exists(storage + "/vms/db/1"), 60), "the VM is not claimed"

        answer = c.guest("host-0/run", "db", "write 2 222", 30)
        c.power_off("host-0")
        c.start("host-0")
        values = [c.run("vm", "read", "db", slot, "--timeout", "50s").stdout.strip() for slot in (1, 2)]
        print(f"a write is answered with {answer!r}; after a crash the slots read {values}")
        return values != ["111", "222"]


finish(main)
