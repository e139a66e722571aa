"""A rollout sends a VM to and fro between two legacy hosts until it fails, and blocks its host, beside a host that would take it.

Trigger: plain use. The VM's device regrows as each pause begins, so no legacy host can take it. The two legacy hosts
are empty, so the rollout does them first. host-1 is not legacy, has room, and comes last.

What happens: hosts that are done are preferred even if they are legacy, and only the very last destination is passed
over. So host-1 is never tried; each attempt costs the guest a pause; and host-0 ends blocked.

What should: a VM that keeps failing "is offered to every host with room before any gets a second turn" (rollouts.md).

With --control there is only one legacy host.
"""

import sys

from rig.cluster import finish
from rig.migration_probe import Lab, outcome

LEGACY = ["host-2"] if "--control" in sys.argv else ["host-2", "host-3"]
VM = """memory_mib = 4
devices = [{ count = 1, initial_mib = 0.2, load_ms = 20, regrow = [{ mib = 0.2, on = "pause" }] }]"""


def main():
    with Lab("--hosts", 2 + len(LEGACY), "--legacy-hosts", len(LEGACY)) as lab:
        vm = lab.create("db", "host-0", VM)
        lab.run("vm", "create", "other", "--count", 2, "--on", "host-1", "--memory", "4MiB")
        settings = ("--max-hosts", 1, "--deadline", "40s", "--pause-budget", "2s", "--exec", "true")
        done = lab.run("rollout", "start", "kernel", "--all", *settings, check=False, timeout=100)
        assert done.returncode in (0, 1), done.stderr
        lab.say("rollout", "hosts", "kernel")
        migration = lab.migration(vm)
        tried = sorted({migration["destination"], *migration["earlier_hosts"]})
        print(outcome(migration), "| tried:", *tried, "| pauses undone:", migration["tally"]["pauses_undone"])
        return migration["state"] == "FAILED" and "host-1" not in tried


finish(main)
