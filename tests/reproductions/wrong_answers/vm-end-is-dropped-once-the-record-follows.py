"""docs/cli.md: `vm end` ends an unrecorded copy. After a restore, a VM that has moved is listed as unrecorded while its old host is away. `baton vm end`
is accepted, and that host returns before the order has gone out. The record then follows the copy. The command says that the copy "is ended", and exits
with 0, but the VM runs on. The agent is paused only to widen that moment. With --control, the old host stays away."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.run("migrate", "db", "--to", "host-1")
        c.stop("host-0")
        c.restore("backup")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)
        time.sleep(9)  # Changes may wait this long for hosts.
        with c.frozen(c.program("host-1")["pid"]):
            end = c.in_background("vm", "end", "db", "--on", "host-1")
            assert wait(lambda: "EndUnrecordedVm" in c.run("audit").stdout, 10)
            if not CONTROL:
                c.start("host-0")
            time.sleep(1.5)
        print(f"$ baton vm end db --on host-1\n{end.communicate(timeout=60)[0]}-> exit {end.returncode}")
        time.sleep(4)
        c.say("vm", "list")
        return end.returncode == 0 and c.runners("db")


finish(main)
