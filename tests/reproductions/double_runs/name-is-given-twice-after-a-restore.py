"""Two VMs are created after the backup. After the restore, the host of one has yet to attach. That of the other has attached, and
its VM is listed, but then its agent is down for a moment. Baton accepts `baton vm create` under both names, even the one that is in
`baton vm list`, and two VMs of each name then run. With --control both agents are up, and both names are refused."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.run("vm", "create", "away", "--on", "host-1", *SMALL)
        c.run("vm", "create", "listed", "--on", "host-2", *SMALL)
        if not CONTROL:
            c.stop("host-1")
        c.restore("backup")
        c.await_host("host-0", "UP")
        assert wait(lambda: "listed" in [vm["name"] for vm in c.ask("vm", "list")], 30)
        if not CONTROL:
            c.stop("host-2")
            c.await_host("host-2", "UNREACHABLE")
        time.sleep(3)
        c.say("vm", "list")
        for vm in ("away", "listed"):
            c.say("vm", "create", vm, "--on", "host-0", *SMALL, "--timeout", "5s")
        return any([c.runs_twice(vm, 2) for vm in ("away", "listed")])


finish(main)
