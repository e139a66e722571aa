"""A controller takes hosts up to 95% of its descriptors, but drops every connection in the last eighth of them, or the last 200. With a limit of
4,096 or less, hosts therefore take every connection that it accepts, and no operator can reach it, though it is well and serves those hosts. Here one of
two controllers dies. That breaks "any controller answers any call", and "a controller takes no more hosts than it has descriptors for".
With --control, the controllers keep the usual limit."""

import time

from rig.heavy_load import CONTROL, Loaded
from rig.cluster import finish


def main():
    with Loaded("--hosts", 100, "--racks", 100, "--controller-count", 2) as c:
        for name in [] if CONTROL else c.names("controller"):
            c.set_command(name, ["prlimit", "--nofile=128:128", *c.program(name)["command"]])
        for name in c.names("controller"):
            c.restart(name)
            time.sleep(8)
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "4MiB")
        c.stop("controller-1")
        time.sleep(10)
        answers = [c.say("vm", "list").returncode for _ in range(2)]
        c.start("controller-1")
        assert c.say("vm", "list").returncode == 0, "the cluster has not come back"
        return any(answers)


finish(main)
