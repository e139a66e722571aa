"""After one passing fault of its only good destination, a drain tries a VM only on legacy hosts, and ends incomplete.

Trigger: a VM that cannot move to a legacy host, since its device regrows as each pause begins; eight legacy hosts; and
host-1, on which the arriving process is killed during the first attempt. Every setting is the default.

What happens: each legacy host counts as untried until it has failed itself, so all come before host-1. The tries use up
what the guest may lose first, and a drain blocks a VM at its first `legacy_regrowth`.

What should: a lost destination in precopy costs only time (promises.md).

With --control no process is killed.
"""

import os
import signal
import sys

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome

VM = """memory_mib = 4
devices = [{ count = 1, initial_mib = 0.2, stop_ms = 100, resume_ms = 60, regrow = [{ mib = 0.2, on = "pause" }] }]"""

# The VM moves only if its regrowth is loaded within about 30 ms, inside a pause.
TIMED = True


def main():
    with Lab("--hosts", 10, "--legacy-hosts", 8) as lab:
        vm = lab.create("db", "host-0", VM)
        lab.run("host", "set", "host-0", "--cap", "1Mbit")
        drain = lab.json("drain", "host-0", "--no-wait")["name"]
        assert wait(lambda: lab.migration(vm).get("progress", {}).get("phase") == "PHASE_PRECOPY", 15)
        assert lab.migration(vm)["destination"] == "host-1"
        if "--control" not in sys.argv:
            os.kill(lab.vm_pid("host-1", vm), signal.SIGKILL)
        lab.run("host", "set", "host-0", "--cap", "0")
        assert wait(lambda: lab.ask("drain", "show", drain).get("state") in ("FINISHED", "INCOMPLETE"), 150)
        lab.say("drain", "show", drain)
        migration = lab.migration(vm)
        print(outcome(migration), "| tried:", *migration["earlier_hosts"], migration["destination"])
        return lab.ask("drain", "show", drain)["state"] == "INCOMPLETE"


finish(main)
