"""An agent is close to its limit on descriptors when a fast migration makes it open further channels. Everywhere else that costs
only the attempt, but the thread for a channel is started with nothing to catch its failure, so the agent exits, and its guests'
writes are no longer confirmed. With `--control`, the limit is left alone."""

import os
import resource
import sys

from rig.cluster import alive, finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "200MiB")
        c.run("vm", "create", "bystander", "--on", "host-0", *SMALL)
        pid = c.program("host-0")["pid"]
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        for spare in (6, 4, 8):
            if sys.argv[1:] != ["--control"]:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")) + spare, limits[1]))
            c.run("migrate", "db", "--deadline", "5s", "--no-wait")
            wait(lambda: not alive(pid) or c.ask("migration", "show", "db").get("state") in ("COMPLETED", "FAILED"), 25)
            if not alive(pid):
                print("the agent exited:", open(c.dir + "/host-0/log").readlines()[-1].strip())
                print("a write to another guest:", c.guest("host-0/run", "bystander", "write 1 1"))
                return True
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        return False


finish(main)
