"""As local-user-keeps-the-agent-out-after-a-restore, but the lock is there before the first agent after the restore starts.
With --control, no lock is taken. Needs root, to become another user."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        c.stop("host-0")
        c.restore("backup")
        if not CONTROL:
            c.lock_as_a_stranger("host-0")
        c.start("host-0")
        serves = wait(lambda: c.serves("db", 1, 111), 30)
        c.say("host", "show", "host-0")
        return not serves


finish(main)
