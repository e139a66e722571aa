"""Four empty hosts of five are away, and are removed, which needs no fence. The last takes over alone. One of the four is heard again,
and a VM migrates to it. Then the store comes back on a disk from before the removals, the source with an empty disk, and the
other three are heard again. They are a majority and saw nothing that was lost, so the VM is started again while its destination's
agent is down. With --control nobody is removed, and the migration waits for the voters."""

import os
import shutil
import signal

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

AWAY = ("host-1", "host-2", "host-3", "host-4")


def main():
    with Fleet("--hosts", 5) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        for host in AWAY:
            os.kill(c.program(host)["pid"], signal.SIGSTOP)
        for host in AWAY:
            c.await_host(host, "UNREACHABLE")
        with c.frozen(c.pids("etcd")[0]):
            shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        for host in () if CONTROL else AWAY:
            c.say("host", "remove", host)
        os.kill(c.program("host-1")["pid"], signal.SIGCONT)
        c.await_host("host-1", "UP")
        c.say("migrate", "db", "--to", "host-1", "--deadline", "8s")
        c.run("vm", "write", "db", 1, 222)

        for name in ("host-1", "controller-0", "store-0"):
            c.stop(name)
        c.power_off("host-0")
        c.wipe("host-0", "data")
        c.mount_store_disk("old")
        c.start("store-0", "controller-0", "host-0")
        for host in AWAY[1:]:
            os.kill(c.program(host)["pid"], signal.SIGCONT)
        return c.runs_twice("db", 20)


finish(main)
