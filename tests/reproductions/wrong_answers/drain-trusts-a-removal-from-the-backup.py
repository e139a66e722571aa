"""A host was drained, fenced and removed before the backup. It has since joined again, and runs a VM. The store is
restored while that host's agent is down. `baton drain watch` of the old drain, and a repeat of its command, then exit
with 0. With --control, the store is not restored."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 4) as c:
        drain = ("drain", "host-3", "--idempotency-key", "repair")
        name = c.json(*drain)["name"]
        run = c.run_of("host-3")
        c.power_off("host-3")
        c.await_host("host-3", "UNREACHABLE")
        c.run("host", "fence", "host-3", "--powered-off", *run)
        c.run("host", "remove", "host-3")
        c.backup("backup")
        c.start("host-3")
        c.await_host("host-3", "UP")
        c.say("host", "undrain", "host-3")
        c.run("vm", "create", "db", "--on", "host-3", *SMALL)
        c.stop("host-3")
        if not CONTROL:
            c.restore("backup")
        exits = [c.say(*command, "--timeout", "5s").returncode for command in (("drain", "watch", name), drain)]
        assert c.runners("db") == ["host-3"]
        return 0 in exits


finish(main)
