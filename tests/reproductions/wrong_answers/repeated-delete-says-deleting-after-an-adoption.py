"""A deletion waits for a host that is off, and an adoption of another copy undoes it. `baton vm delete --no-wait`, repeated
with its key, says "Deleting 1 VM" and exits with 0, though nothing is being deleted. With --control, the repeat has no
--no-wait."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.add_host("host-3")
        c.run("migrate", "db", "--to", "host-3")
        c.stop("host-3")
        c.unclaim("db")
        c.restore("backup")
        c.await_vm("db", "MISSING")
        assert wait(lambda: c.ask("vm", "recover", "db"), 30)
        c.await_vm("db", "RUNNING")
        c.start("host-3")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)

        delete = ("vm", "delete", "db", "--idempotency-key", "job-1", *c.etag_of("db"))
        c.power_off("host-0")
        c.await_host("host-0", "UNREACHABLE")
        c.run(*delete, "--no-wait")
        c.run("vm", "adopt", "db", "--on", "host-3")
        # That copy is suspended while the host that is off has the claim.
        assert wait(lambda: c.vm_state("db") in ("RUNNING", "STARTING"), 30), "the record did not follow the copy"
        return c.say(*delete, *(() if CONTROL else ("--no-wait",))).returncode == 0


finish(main)
