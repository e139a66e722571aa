"""docs/cli.md: `baton drain` "exits with 0 only once each is safe to reboot or fenced". A host with a VM is renamed as the runbook says,
and its old name is removed. A script that still has that name drains it. The command exits with 0 at once, though the machine
runs the VM. With --control, the old name is not removed."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 4) as c:
        c.run("vm", "create", "db", "--on", "host-3", *SMALL)
        c.run("certs", "--dir", c.dir + "/certs", "--role", "host", "renamed")
        c.set_flag("host-3", "--name", "renamed")
        c.set_flag("host-3", "--certs", c.dir + "/certs/host-renamed")
        c.restart("host-3")
        c.await_host("host-3", "UNREACHABLE")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)
        c.run("vm", "adopt", "db", "--on", "renamed")
        c.await_vm("db", "RUNNING")
        if not CONTROL:
            assert wait(lambda: c.ask("host", "remove", "host-3"), 20)
        drained = c.say("drain", "host-3", "--timeout", "3s").returncode == 0
        print("db runs on the machine of", c.runners("db"))
        return drained and c.runners("db") == ["host-3"]


finish(main)
