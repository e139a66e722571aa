"""After one passing fault of its only good destination, a VM goes to and fro between legacy hosts, for an hour.

Trigger: a VM that cannot move to a legacy host, since its device regrows as each pause begins; two legacy hosts; and
one other host, host-1, on which the arriving process is killed during the first attempt.

What happens: host-1 counts as tried from then on, while a `legacy_regrowth` counts against no host. So every further
attempt goes to a legacy host, each costs the guest a pause, and the migration fails. So does the next migration,
with no fault at all.

What should: a lost destination in precopy costs only time (promises.md), and a VM that keeps failing "is offered to
every host with room before any gets a second turn" (rollouts.md).

With --control no process is killed.
"""

import os
import signal
import sys

from rig.cluster import finish, wait
from rig.migration_probe import OVER, Lab, outcome

VM = """memory_mib = 4
devices = [{ count = 1, initial_mib = 0.2, load_ms = 20, regrow = [{ mib = 0.2, on = "pause" }] }]"""


def main():
    with Lab("--hosts", 4, "--legacy-hosts", 2) as lab:
        vm = lab.create("db", "host-0", VM)
        lab.run("host", "set", "host-0", "--cap", "1Mbit")
        for first in (True, False):
            name = lab.begin(vm, "--deadline", "40s", "--pause-budget", "2s")
            if first:
                assert wait(lambda: lab.migration(name).get("progress", {}).get("phase") == "PHASE_PRECOPY", 15)
                assert lab.migration(name)["destination"] == "host-1"
                if "--control" not in sys.argv:
                    os.kill(lab.vm_pid("host-1", vm), signal.SIGKILL)
                lab.run("host", "set", "host-0", "--cap", "0")
            ended = lab.await_end(name, 50)
            tried = sorted({ended["destination"], *ended["earlier_hosts"]})
            print(outcome(ended), "| tried:", *tried, "| pauses undone:", ended["tally"]["pauses_undone"])
            assert ended["state"] in OVER
            if ended["state"] == "COMPLETED":
                return False
        host = lab.json("host", "show", "host-1")
        print(f"host-1 is {host['state']}; avoided: {host['avoided']}")
        return "host-1" not in tried


finish(main)
