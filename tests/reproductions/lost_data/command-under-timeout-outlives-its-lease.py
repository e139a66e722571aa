"""A rollout's command is `timeout 10m ./patch "$BATON_HOST"`, the usual way to bound one. Its worker is interrupted with Ctrl-C,
and the operator repeats the command, as the runbook says. The first patch is never killed, since timeout(1) moves to a process
group of its own. So the host is given out again while the first patch still runs, is reported done and takes VMs, and then the
first patch reboots it under them. A command must end when its worker dies. With --control the command has no `timeout`."""

import signal
import time

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.site_events import SMALL
from rig.maintained_fleet import Maintained


def main():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Even if this script was started with it ignored.
    with Maintained("--hosts", 3) as c:
        c.run("vm", "create", "web", "--count", 6, *SMALL)
        # The first one has to fetch the package, which is slow. It goes on when the file `fetched` appears.
        patch = c.script(
            "patch",
            f"""cd {c.top}
echo "$1 begun by $$" >> patches
if mkdir first 2> /dev/null; then while [ ! -e fetched ]; do sleep 0.1; done; fi
{c.reboot} "$1"
echo "$1 rebooted by $$" >> patches""",
        )
        command = f'{"" if CONTROL else "timeout 10m "}{patch} "$BATON_HOST"'
        start = ("rollout", "start", "kernel", "--all", "--lease-time", "8s", "--exec", command)
        first = c.in_background(*start)
        assert wait(lambda: c.lines("patches"), 40), first.said()
        time.sleep(0.5)
        first.send_signal(signal.SIGINT)
        first.wait(10)
        assert c.conclude(*start).returncode == 0
        print("after the rollout:", c.places())
        open(c.top + "/fetched", "w").close()
        time.sleep(3)
        print(*c.lines("patches"), sep="\n")
        print("reboots, and the guests that ran there:", c.reboots)
        return any(guests for _, guests in c.reboots)


finish(main)
