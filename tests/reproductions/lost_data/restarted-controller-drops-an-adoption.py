"""A handover has left a VM's only copy paused on its source, and the store is restored from a backup that lacks the VM. `baton vm adopt`
of that copy is accepted while its host's agent is away, and a controller restarts. The adoption is forgotten: the agent returns, and the VM
stays down. `baton vm end` of the adopted copy is no longer refused either, and its confirmed write is lost. With --control, the controller
does not restart."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.backup("backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 7)
        with c.handover_held("db", to="host-1"):
            c.power_off("host-1")
        c.restore("backup")
        c.start("host-1")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded") and set(c.hosts().values()) == {"UP"}, 30)
        c.stop("host-0")
        assert wait(lambda: c.ask("vm", "adopt", "db", "--on", "host-0"), 30), "the adoption was not accepted"
        if not CONTROL:
            c.restart("controller-0")
        c.await_host("host-1", "UP")
        c.start("host-0")
        c.await_host("host-0", "UP")
        if wait(lambda: c.serves("db", 1, 7), 15):
            return False
        c.say("vm", "list")
        c.say("vm", "end", "db", "--on", "host-0")
        c.say("vm", "recover", "db")
        wait(lambda: c.runners("db"), 10)
        c.say("vm", "read", "db", 1)
        return True


finish(main)
