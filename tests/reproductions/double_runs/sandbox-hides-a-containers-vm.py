"""After a backup a host reboots into a container with user and time namespaces of its own, is fenced as Baton asks, and runs its VM again.
The store is restored while that agent is down. An agent with the host's certificate then starts outside the container, with other
directories, in a sandbox that shows an empty /proc/locks. It takes that to mean that no lock is held, and gets in. The VM is listed as
missing, and `vm recover` runs it twice. With --control the sandbox leaves /proc/locks alone."""

import os

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

CONTAINER = ["unshare", "--map-root-user", "--time"]
MASK = "true" if CONTROL else "mount --bind /dev/null /proc/locks"
SANDBOX = ["unshare", "--mount", "sh", "-c", MASK + ' && exec "$@"', "sh"]


def main():
    with Fleet("--hosts", 1) as c:

        def boot(name, number):
            c.describe_machine(name, "the-uuid", f"boot-{number}")
            own = c.flag(name, "--machine-root") + "/proc/self"
            if not os.path.islink(own):
                os.symlink("/proc/self", own)

        def fence():
            c.power_off("host-0")
            c.await_host("host-0", "UNREACHABLE")
            c.run("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))

        fence()
        boot("host-0", 1)
        c.start("host-0")
        c.await_host("host-0", "UP")
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        c.add_machine("host-0-again", "host-0")
        fence()
        boot("host-0", 2)
        c.set_command("host-0", CONTAINER + c.program("host-0")["command"])
        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 60), "it did not resume after the reboot"

        c.stop("host-0")
        c.restore("backup")
        boot("host-0-again", 2)
        c.set_command("host-0-again", SANDBOX + c.program("host-0-again")["command"])
        c.start("host-0-again")
        shown = lambda: c.ask("host", "show", "host-0")
        assert wait(lambda: shown().get("state") == "UP" or shown().get("refused_agent"), 60)
        c.say("host", "show", "host-0")
        c.say("vm", "recover", "db", *c.etag_of("db"))
        return c.runs_twice("db", 10 if shown().get("state") == "UP" else 1)


finish(main)
