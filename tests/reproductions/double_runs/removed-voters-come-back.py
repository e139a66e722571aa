"""Two of three hosts lose power. The operator fences and removes them, while the store is on the right disk, and their VM resumes
on the third. Later the store comes back on a disk from before that, and the two hosts are repaired. They are a majority, and saw
nothing that was lost. So the VM is started again while the third host's agent is down, and runs twice. With --control the store
keeps its disk."""

import shutil

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

LOST = ("host-1", "host-0")


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        for name in ("controller-0", "store-0"):
            c.stop(name)
        for host in LOST:
            c.power_off(host)
        shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        c.start("store-0", "controller-0")
        for host in LOST:
            c.await_host(host, "UNREACHABLE")
            c.run("host", "fence", host, "--powered-off", *c.run_of(host))
        assert wait(lambda: c.ask("vm", "show", "db").get("host") == "host-2", 30), "it was not moved"
        for host in LOST:
            c.run("host", "remove", host)
        assert wait(lambda: c.serves("db", 1, 111), 30), "it did not resume"

        for name in ("host-2", "controller-0", "store-0"):
            c.stop(name)
        if not CONTROL:
            c.mount_store_disk("old")
        c.start("store-0", "controller-0", *LOST)
        return c.runs_twice("db", 8 if CONTROL else 30)


finish(main)
