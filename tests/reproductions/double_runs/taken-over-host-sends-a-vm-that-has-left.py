"""A VM leaves a host after the backup, but that host keeps a copy, as one that was taken over can. (Here a fence of a host whose VM
lives on stands in for that.) After a real restore the record follows that copy, while the real one's host is away. An operator
migrates the VM, and it then runs on two honest hosts. With --control the real one's host has reported by then."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

HONEST = {"host-0", "host-1"}


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-2", *SMALL)
        c.backup("backup")
        c.stop("host-2")
        c.await_host("host-2", "UNREACHABLE")
        c.run("host", "fence", "host-2", "--powered-off", *c.run_of("host-2"))
        [real] = wait(lambda: HONEST & set(c.runners("db")), 30)
        [other] = HONEST - {real}

        c.stop(real)
        c.restore("backup")
        c.start("host-2")
        c.await_host(other, "UP")
        # The record follows that copy, which is suspended since it has lost its claim.
        assert wait(lambda: c.vm_state("db") in ("RUNNING", "STARTING"), 30), "the record did not follow the copy"
        if CONTROL:
            c.start(real)
            c.await_host(real, "UP")
        c.run("migrate", "db", "--to", other, "--no-wait")
        return wait(lambda: HONEST <= set(c.runners("db")), 10 if CONTROL else 60)


finish(main)
