"""A host's agent runs in a container. After a backup it moves to a second, which has only its directories in common with the first, and
starts its VM there. The store is restored while that agent is down. An agent then starts in the first container, with other directories.
It has files in common with the run that the store knows, and none with the VM, so it gets in. The VM is listed as missing, and
`vm recover` runs it twice. With --control the host stays in the first container."""

import os
import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

SECOND = ["unshare", "--map-root-user", "--time"]


def main():
    with Fleet("--hosts", 1) as c:
        container = subprocess.Popen(["unshare", "--time", "sleep", "300"])
        c.undo.append(container.kill)
        namespace = f"/proc/{container.pid}/ns/time_for_children"
        assert wait(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/time"), 30)
        first = ["nsenter", f"--time={namespace}", "--no-fork"]
        command = c.program("host-0")["command"]
        c.add_machine("host-0-again", "host-0")
        c.set_command("host-0-again", first + c.program("host-0-again")["command"])

        c.power_off("host-0")
        c.await_host("host-0", "UNREACHABLE")
        c.run("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))
        c.set_command("host-0", first + command)
        c.start("host-0")
        c.await_host("host-0", "UP")
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        c.power_off("host-0")
        c.set_command("host-0", (first if CONTROL else SECOND) + command)
        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 60), "it did not resume"

        c.stop("host-0")
        c.restore("backup")
        c.start("host-0-again")
        shown = lambda: c.ask("host", "show", "host-0")
        assert wait(lambda: shown().get("state") == "UP" or shown().get("refused_agent"), 60)
        c.say("host", "show", "host-0")
        c.say("vm", "recover", "db", *c.etag_of("db"))
        if c.runs_twice("db", 10 if shown().get("state") == "UP" else 1):
            return True
        c.stop("host-0-again")
        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 60), "the host's own agent did not get back in"


finish(main)
