"""A VM that cannot start is migrated from a cordoned host to one whose agent is frozen. If that start fails, the VM comes back.
So the source must not be called safe to reboot until a migration has completed, and must be then. With --control no agent
is frozen."""

import os
import signal
import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        pid, vm = c.vm_pid("host-0", "db"), lambda: c.ask("vm", "show", "db")
        for host in ("host-0", "host-1"):
            os.rename(f"{c.dir}/{host}/run", f"{c.dir}/{host}/run.away")
            open(f"{c.dir}/{host}/run", "w").close()  # No VM's folder can be made here any more.
        os.kill(pid, signal.SIGKILL)
        assert wait(lambda: vm().get("waiting_for", "").startswith("host host-1 could not start it"), 40)
        c.run("host", "cordon", "host-1", "--reason", "repairs")
        safe = lambda: c.ask("host", "show", "host-1").get("safe_to_reboot", False)
        agent = c.program("host-0")["pid"]
        try:
            if "--control" not in sys.argv:
                os.kill(agent, signal.SIGSTOP)
            name = c.json("migrate", "db", "--to", "host-0", "--no-wait")["name"]
            state = lambda: c.ask("migration", "show", name).get("state")
            assert wait(lambda: state() in ("RUNNING", "FAILED"), 10)
            was_safe = wait(safe, 6)
            print("the migration is", state(), "and its source", "was" if was_safe else "was not", "called safe")
        finally:
            os.kill(agent, signal.SIGCONT)
        if was_safe:
            return True
        assert wait(lambda: state() == "FAILED", 40)
        os.remove(c.dir + "/host-0/run")
        os.rename(c.dir + "/host-0/run.away", c.dir + "/host-0/run")
        c.run("migrate", "db", "--to", "host-0")
        assert wait(safe, 20)


finish(main)
