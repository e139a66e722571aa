"""A VM is down because no host could start it. One host is repaired, and `baton migrate` "moves" the VM there by giving it
that host at once. The host is frozen just then. A cancel is refused because the migration "has already finished", though
it is listed as running. It is then reported as FAILED while the destination still has the VM, and the VM starts there
afterwards. docs/promises.md: "A failed migration leaves the VM where it was", and "Failed only once both hosts are
clean". With --control the host is not frozen."""

import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        pid, vm = c.vm_pid("host-0", "db"), lambda: c.ask("vm", "show", "db")
        for host in ("host-0", "host-1"):
            os.rename(f"{c.dir}/{host}/run", f"{c.dir}/{host}/run.away")
            open(f"{c.dir}/{host}/run", "w").close()  # No VM's folder can be made here any more.
        os.kill(pid, signal.SIGKILL)
        assert wait(lambda: vm().get("waiting_for", "").startswith("host host-1 could not start it"), 40)
        os.remove(c.dir + "/host-0/run")
        os.rename(c.dir + "/host-0/run.away", c.dir + "/host-0/run")
        epoch = vm()["epoch"]
        assert wait(lambda: vm()["epoch"] != epoch, 10)  # It has just been tried again, so it now rests for 2 s.
        assert vm()["host"] == "host-1"

        agent = c.program("host-0")["pid"]
        try:
            if "--control" not in sys.argv:
                os.kill(agent, signal.SIGSTOP)
            name = c.json("migrate", "db", "--to", "host-0", "--deadline", "5s", "--no-wait")["name"]
            show = lambda: c.ask("migration", "show", name)
            assert wait(lambda: show()["state"] != "QUEUED", 5)
            time.sleep(1)
            print("the migration is", show()["state"])
            c.say("migration", "cancel", name, "--no-wait")
            wait(lambda: show()["state"] in ("RELOCATED", "FAILED"), 10)
            print("the migration is", show()["state"], show().get("failure", {}).get("detail", ""))
        finally:
            os.kill(agent, signal.SIGCONT)
        wait(lambda: c.runners("db"), 15)
        assert wait(lambda: show()["state"] in ("RELOCATED", "FAILED"), 20)
        print(f"from {show()['source']} to {show()['destination']}: {show()['state']}. The VM runs on", c.runners("db"))
        return show()["state"] == "FAILED" and c.runners("db") == ["host-0"]


finish(main)
