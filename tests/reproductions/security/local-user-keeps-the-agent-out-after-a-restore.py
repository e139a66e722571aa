"""As local-user-keeps-a-changed-agent-out, but the store was restored, and a VM has run all along. An agent has registered since.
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
        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 60)
        # This needs the host to have reported, and a rollback to have been ruled out.
        c.run("vm", "create", "web", *SMALL)
        if not CONTROL:
            c.lock_as_a_stranger("host-0")
        before = c.run_of("host-0")[1]
        c.restart("host-0")
        is_in = lambda: c.ask("host", "show", "host-0").get("run", before) != before
        assert wait(lambda: is_in() or c.ask("host", "show", "host-0").get("refused_agent"), 30)
        c.say("host", "show", "host-0")
        return not wait(is_in, 5)


finish(main)
