"""Two empty hosts of three are away, and are removed, which needs no fence. The last takes over alone, and is given a new VM. Then
the store comes back on a disk from before the removals, while the last host's agent is down and the two are back. They are a
majority and saw nothing that was lost, so the VM's name is given out again, and two VMs of that name run. With --control the
two are not removed, and the first creation waits for them."""

import os
import shutil
import signal

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

AWAY = ("host-1", "host-2")


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        for host in AWAY:
            os.kill(c.program(host)["pid"], signal.SIGSTOP)
        for host in AWAY:
            c.await_host(host, "UNREACHABLE")
        with c.frozen(c.pids("etcd")[0]):
            shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        for host in () if CONTROL else AWAY:
            c.say("host", "remove", host)
        c.say("vm", "create", "db", "--on", "host-0", *SMALL, "--timeout", "8s")
        print("a write to the first:", c.guest("host-0/run", "db", "write 1 111"))

        for name in ("host-0", "controller-0", "store-0"):
            c.stop(name)
        c.mount_store_disk("old")
        c.start("store-0", "controller-0")
        for host in AWAY:
            os.kill(c.program(host)["pid"], signal.SIGCONT)
        assert wait(lambda: c.ask("cluster", "show").get("hosts_awaited") == 0, 30)
        c.say("vm", "create", "db", "--on", "host-1", *SMALL, "--timeout", "15s")
        print("a write to the second:", c.guest("host-1/run", "db", "write 1 222"))
        return c.runs_twice("db", 5)


finish(main)
