"""Two copies of a VM run after a restore. `baton vm delete` of the recorded one waits, since its agent is down. An operator adopts the
other copy, which withdraws the deletion. The waiting command then says "Deleted 1 VM" and exits with 0, while both copies run. With
--control, the agent comes back instead."""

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

        c.stop("host-0")
        deletion = c.in_background("vm", "delete", "db")
        c.await_vm("db", "DELETING")
        c.await_host("host-0", "UNREACHABLE")
        c.start("host-0") if CONTROL else c.say("vm", "adopt", "db", "--on", "host-3")
        if not wait(lambda: deletion.poll() is not None, 20):
            return False
        print(f"$ baton vm delete db\n{deletion.communicate()[0]}-> exit {deletion.returncode}")
        print("db runs on", c.runners("db"))
        return deletion.returncode == 0 and "host-0" in c.runners("db")


finish(main)
