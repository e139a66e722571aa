"""docs/api.md: in a drain that is CANCELLED, "`vms_moved` says what it achieved". A drain is cancelled while its only VM is being handed over, so
that migration completes. The drain says for good that it moved 0 of 1 VMs, and the web page that the VM "did not move". With --control, the
cancel comes before the handover, and the VM does stay."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "2s")
        open(c.points + "/destination-handover", "w").close()
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        assert wait(lambda: c.ask("migration", "list", "--drain", drain), 10)
        if CONTROL:
            c.run("drain", "cancel", drain)
        else:
            with c.runner.accept()[0] as held:
                c.run("drain", "cancel", drain)
                held.sendall(b"go\n")
        c.say("migration", "watch", "db")
        c.say("drain", "watch", drain)
        completed = c.json("migration", "list", "--drain", drain, "--state", "completed")
        return c.json("drain", "show", drain)["vms_moved"] != len(completed)


finish(main)
