"""No fault. While a rack is drained, a new machine in it boots and joins. The drain prefers it, as a neighbour, moves
the rack's VMs onto it, and exits with 0. Whoever then cuts the rack's power ends them. With --control the machine
joins just before the drain."""

import subprocess

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 4, "--racks", 2) as c:
        c.run("vm", "create", "web", "--count", 8, "--on", "host-0", *SMALL, "--devices", 1, "--load", "1s")
        if CONTROL:
            c.add_host("host-9")
        drain = subprocess.Popen(
            ["baton", "--dir", c.dir, "drain", "--rack", "rack-0", "--per-host", "1"], stdout=subprocess.PIPE, text=True
        )
        assert wait(lambda: c.ask("drain", "list"), 10)
        if not CONTROL:
            c.add_host("host-9")
        print(drain.communicate(timeout=60)[0].splitlines()[-1], "-> exit", drain.returncode)
        left = [vm["name"] for vm in c.json("vm", "list", "--host", "host-9")]
        print("still in rack-0:", left)
        return drain.returncode == 0 and left


finish(main)
