"""An unrecorded VM is adopted, and then deleted, while its host's agent is away. A controller restarts, and the agent returns. `baton vm delete`
says "Deleted 1 VM" and exits with 0, but the VM runs on. With --control, the controller does not restart, and the VM is ended."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.restore("backup")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded") and set(c.hosts().values()) == {"UP"}, 30)
        c.stop("host-0")
        c.run("vm", "adopt", "db", "--on", "host-0")
        time.sleep(1)
        delete = c.in_background("vm", "delete", "db", "--timeout", "30s")
        c.await_vm("db", "DELETING")
        if not CONTROL:
            c.restart("controller-0")
        c.await_host("host-1", "UP")
        c.start("host-0")
        c.await_host("host-0", "UP")
        if not wait(lambda: delete.poll() is not None, 15):
            return "vm end db" not in c.say("vm", "show", "db").stdout
        print(f"$ baton vm delete db\n{delete.stdout.read()}-> exit {delete.returncode}")
        assert delete.returncode == 0
        gone = wait(lambda: not c.runners("db"), 10)
        c.say("vm", "list")
        print("it runs on", c.runners("db"))
        return not gone


finish(main)
