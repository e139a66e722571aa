"""docs/cli.md: `baton drain HOST...` "exits with 0 only once each is safe to reboot or fenced". Two hosts are drained by one
command. One of them empties first, and is undrained (as the runbook says to do once it is back from its reboot) while the other
is still being emptied. The drain then moves its other VM onto that host, and the command exits with 0, although a host that it
was given is not cordoned and runs a VM. With --control, nobody undrains the host."""

import subprocess
import sys

from rig.cluster import finish
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3, "--slots", 2) as c:
        c.run("vm", "create", "quick", "--on", "host-0", *SMALL)
        c.run("vm", "create", "slow", "--count", 2, "--on", "host-1", *SMALL, "--devices", 1, "--load", "4s")
        if "--control" in sys.argv:
            c.add_host("host-3")
        drain = subprocess.Popen(
            ["baton", "--dir", c.dir, "drain", "host-0", "host-1", "--per-host", "1"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            c.run("host", "safe-to-reboot", "host-0", "--wait", "20s")
            assert drain.poll() is None, "the drain was over too soon"
            if "--control" not in sys.argv:
                c.say("host", "undrain", "host-0")
            output = drain.communicate(timeout=60)[0]
        finally:
            drain.kill()
        print(
            f"$ baton drain host-0 host-1 --per-host 1   -> exit {drain.returncode}\n"
            + "\n".join(output.splitlines()[-3:])
        )
        safe = c.say("host", "safe-to-reboot", "host-0", "host-1").returncode == 0
        print("guests that run on host-0:", [vm for vm in ("quick", "slow-0", "slow-1") if "host-0" in c.runners(vm)])
        return drain.returncode == 0 and not safe


finish(main)
