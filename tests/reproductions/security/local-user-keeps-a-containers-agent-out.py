"""A host with no VM has its agent started again in a container, from where it cannot see the last run's processes. So it counts every lock,
and one that any account has taken keeps it out. With --control, no lock is taken. Needs root, to become another user."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        first_run = c.run_of("host-0")[1]
        c.stop("host-0")
        if not CONTROL:
            c.lock_as_a_stranger("host-0")
        c.set_command("host-0", ["unshare", "--map-root-user", *c.program("host-0")["command"]])
        c.start("host-0")

        def outcome():
            host = c.ask("host", "show", "host-0")
            return "in" if host.get("run", first_run) != first_run else host.get("refused_agent")

        assert wait(outcome, 60), "the agent has not called"
        c.say("host", "show", "host-0")
        return not wait(lambda: outcome() == "in", 10)


finish(main)
