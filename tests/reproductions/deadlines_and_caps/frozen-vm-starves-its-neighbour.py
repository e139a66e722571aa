"""One VM's process stops running in precopy (SIGSTOP here; a frozen cgroup or a stuck disk does the same). The agent waits for it to
read a device, and counts that wait as use of the link. So a healthy VM that is moving between the same two hosts sends nothing,
over an idle link, and fails at its deadline, "waiting for its share of the link". docs/design.md says that a slow device holds up
only its own stream. With `--control`, the process is left alone, and both VMs move in a quarter of the time allowed."""

import contextlib
import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "stuck", "--on", "host-0", *SMALL, "--devices", 1, "--bulk", "64MiB")
        c.run("vm", "create", "healthy", "--on", "host-0", "--memory", "16MiB")
        c.run("host", "set", "host-0", "--cap", "100Mbit/s")  # About 7 s for both.
        time.sleep(2)
        for vm in ("stuck", "healthy"):
            c.run("migrate", vm, "--deadline", "40s", "--no-wait")
        time.sleep(2)
        assert [c.ask("migration", "show", vm)["state"] for vm in ("stuck", "healthy")] == ["RUNNING"] * 2
        pid = c.vm_pid("host-0", "stuck")
        try:
            if sys.argv[1:] != ["--control"]:
                os.kill(pid, signal.SIGSTOP)
            if not wait(lambda: c.ask("migration", "show", "healthy").get("state") == "COMPLETED", 25):
                c.say("migration", "list")
            assert wait(lambda: c.ask("migration", "show", "healthy").get("state") in ("COMPLETED", "FAILED"), 40)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        migration = c.ask("migration", "show", "healthy")
        print("healthy:", migration["state"], migration.get("failure", ""))
        return migration["state"] != "COMPLETED"


finish(main)
