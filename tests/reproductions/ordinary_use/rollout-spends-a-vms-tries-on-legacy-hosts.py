"""A rollout tries a VM only on legacy hosts, fails it and blocks its host, beside a host that would take it at once.

Trigger: plain use. The VM's device regrows as each pause begins, so no legacy host can take it. There are more legacy
hosts than a migration has tries, here eight. They are empty, so the rollout does them first. host-1 is not legacy,
has room, and comes last. Every setting is the default.

What happens: a `legacy_regrowth` counts only against the one host, and a host that is done is preferred to one that
is not legacy. So each try goes to another legacy host, until the guest has lost all that it may (or, for a large VM,
half the deadline has gone). The advice is to upgrade a host, and host-0 waits for `rollout resume`.

What should: a VM that keeps failing "is offered to every host with room" (rollouts.md).

With --control there are only two legacy hosts.
"""

import sys

from rig.cluster import finish
from rig.migration_probe import Lab, outcome

LEGACY = 2 if "--control" in sys.argv else 8
VM = """memory_mib = 4
devices = [{ count = 1, initial_mib = 0.2, stop_ms = 100, resume_ms = 60, regrow = [{ mib = 0.2, on = "pause" }] }]"""


def main():
    with Lab("--hosts", 2 + LEGACY, "--legacy-hosts", LEGACY) as lab:
        vm = lab.create("db", "host-0", VM)
        lab.run("vm", "create", "other", "--count", 2, "--on", "host-1", "--memory", "4MiB")
        done = lab.run("rollout", "start", "kernel", "--all", "--exec", "true", check=False, timeout=200)
        assert done.returncode in (0, 1), done.stderr
        lab.say("rollout", "hosts", "kernel")
        migration = lab.migration(vm)
        tried = sorted({migration["destination"], *migration["earlier_hosts"]})
        print(outcome(migration), "| tried:", *tried, "|", migration["tally"])
        return migration["state"] == "FAILED" and migration["source"] == "host-0" and "host-1" not in tried


finish(main)
