"""A VM that was created after the backup is unrecorded, and its process is slow to answer. Its host is given a mistyped name, and
then its own again. That name is up before it has listed its copies, so the planner empties the only list that has the VM, and its
name is given to a new VM. With --control the host gets a third name instead."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def restart_as(c, former, name):
    c.stop("host-2")
    c.await_host(former, "UNREACHABLE")
    c.set_flag("host-2", "--name", name)
    c.set_flag("host-2", "--certs", f"{c.dir}/certs/host-{name}")
    c.start("host-2")


def main():
    with Fleet("--hosts", 5) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "host", "remaned", "renamed")
        c.backup("backup")
        c.run("vm", "create", "web", "--on", "host-2", *SMALL)
        c.restore("backup")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 20)
        restart_as(c, "host-2", "remaned")
        c.await_host("remaned", "UP")
        time.sleep(2)
        with c.frozen(c.vm_pid("host-2", "web")):
            restart_as(c, "remaned", "renamed" if CONTROL else "host-2")
            create = ("vm", "create", "web", "--on", "host-0", *SMALL, "--no-wait")
            given = wait(lambda: c.run(*create, check=False).returncode == 0, 10)
        time.sleep(3)
        c.say("vm", "list")
        return given


finish(main)
