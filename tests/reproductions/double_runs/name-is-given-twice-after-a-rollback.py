"""A VM is created, and the store then comes back on a disk from before that, which nobody announces. Only a host that was off at
the time attaches, so nothing shows the rollback. Baton gives the name out again, and two VMs of that name run. With --control
every host attaches."""

import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        for name in ("controller-0", "store-0"):
            c.stop(name)
        c.power_off("host-0")
        shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        c.start("store-0", "controller-0")
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)

        for name in ("host-1", "host-2", "controller-0", "store-0"):
            c.stop(name)
        c.mount_store_disk("old")
        c.start("store-0", "controller-0", *(("host-1", "host-2") if CONTROL else ()))
        if CONTROL:
            assert wait(lambda: "db" in [vm["name"] for vm in c.ask("vm", "list")], 30)
        c.start("host-0")
        c.await_host("host-0", "UP")
        c.say("vm", "create", "db", "--on", "host-0", *SMALL, "--timeout", "20s")
        return c.runs_twice("db", 3)


finish(main)
