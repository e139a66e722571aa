"""An operator stops the agents, copies the guests' storage to a new place, and starts them with that `--storage-dir`. A VM that ran all
along goes on confirming writes, to the old folder, and nothing warns of that. After a crash it starts from the new folder, without them.
To confirm no write until the VM has moved would be right too. With --control the storage stays where it is."""

import os
import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL, Site

HOSTS = ("host-0", "host-1")


def main():
    with Site("--hosts", len(HOSTS)) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        storage = c.dir + "/storage"
        for host in HOSTS:
            c.stop(host)
        if not CONTROL:
            storage = shutil.copytree(storage, c.top + "/new")
        for host in HOSTS:
            c.set_flag(host, "--storage-dir", storage)
        c.start(*HOSTS)
        assert wait(lambda: os.path.exists(storage + "/vms/db/2") and all(map(c.is_attached, HOSTS)), 60)

        host = "host-0"
        if c.guest("host-0/run", "db", "write 1 222", 5) != "ok":
            c.run("migrate", "db", "--to", host := "host-1")
            c.run("vm", "write", "db", 1, 222)
        c.power_off(host)
        c.start(host)
        value = c.run("vm", "read", "db", 1, "--timeout", "50s").stdout.strip()
        print("slot 1, confirmed as 222, reads", value)
        return value != "222"


finish(main)
