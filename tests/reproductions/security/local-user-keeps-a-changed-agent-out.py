"""As local-user-keeps-the-agent-out, but an earlier agent of this boot had another user, or was of an older version, or the store
was restored. Every later agent then counts every lock, although no process of that time is left, and any account can keep it
out. With --control, no lock is taken. Needs root, to become other users."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        c.set_command("host-0", ["setpriv", "--ruid", "65533", *c.program("host-0")["command"]])
        c.restart_agent("host-0")
        if not CONTROL:
            c.lock_as_a_stranger("host-0")
        before = c.run_of("host-0")[1]
        c.restart("host-0")
        is_in = lambda: c.ask("host", "show", "host-0").get("run", before) != before
        assert wait(lambda: is_in() or c.ask("host", "show", "host-0").get("refused_agent"), 30)
        c.say("host", "show", "host-0")
        return not wait(is_in, 5)


finish(main)
