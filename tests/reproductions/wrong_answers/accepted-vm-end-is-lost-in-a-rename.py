"""`vm end` is accepted for an unrecorded copy while its host's agent is stopped, and says that the copy "will be ended when that host
returns". The host returns under a new name, as in the runbook's "Renaming a host". The order stays with the old name, so the copy runs
on for ever, and Baton offers to adopt it. With --control the host keeps its name."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        c.restore("backup")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)
        c.stop("host-1")
        c.await_host("host-1", "UNREACHABLE")
        assert wait(lambda: c.say("vm", "end", "db", "--on", "host-1").returncode == 0, 30)

        name = "host-1" if CONTROL else "renamed"
        c.run("certs", "--dir", c.dir + "/certs", "--role", "host", name)
        c.set_flag("host-1", "--name", name)
        c.set_flag("host-1", "--certs", f"{c.dir}/certs/host-{name}")
        c.start("host-1")
        c.await_host(name, "UP")
        has_ended = wait(lambda: not c.runners("db"), 15)
        c.say("vm", "list")
        return not has_ended


finish(main)
