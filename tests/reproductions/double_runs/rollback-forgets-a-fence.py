"""Two of three hosts lose power. The operator fences them, truly, and their VM resumes on the third. Later the store comes back on
a disk from before the fences, and the two hosts are repaired, with their disks intact. They are a majority, and saw nothing that
was lost. So the VM is started again while the third host's agent is down, and runs twice. The stale copy then migrates, so when the
third host shows the rollback, the real copy is the one that is listed as unrecorded. With --control the store keeps its disk."""

import shutil
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        for host in ("host-0", "host-1"):
            c.power_off(host)
        c.stop("store-0")
        shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        c.start("store-0")
        for host in ("host-1", "host-0"):
            c.await_host(host, "UNREACHABLE")
            c.run("host", "fence", host, "--powered-off", *c.run_of(host))
        if wait(lambda: c.serves("db", 1, 111), 20):
            c.run("vm", "write", "db", 1, 222)
        else:
            print("db does not resume while so few hosts have seen the fences")
        time.sleep(1)

        for name in ("host-2", "controller-0", "store-0"):
            c.stop(name)
        if not CONTROL:
            c.mount_store_disk("old")
        c.start("store-0", "controller-0", "host-0", "host-1")
        twice = c.runs_twice("db", 12)
        if twice:
            c.await_vm("db", "RUNNING")
            c.run("migrate", "db", "--to", "host-1")
        c.start("host-2")
        time.sleep(6)
        c.say("vm", "list")
        c.say("vm", "read", "db", 1)
        return twice


finish(main)
