"""After `rollout set`, `rollout start` refuses the rollout's own present limits.

Trigger: plain use. A rollout has --max-hosts 4 --max-per-rack 2, and the operator slows it down with --max-hosts 1.

What happens: `set` takes that, and `start` with the present limits exits with 2: "the limit for one rack is above that
for the fleet". `set` also takes a reserve under which no host can begin, which `start` refuses.

What should: "Repeating `rollout start`, with its first limits or its present ones, changes none", and "a reserve under
which no host could begin" is refused (rollouts.md).

With --control the new limit is 2, and the reserve 5%.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from support.cluster import Cluster
from rig.imports import say

HOSTS, RESERVE = (2, "5%") if CONTROL else (1, "99%")


def main():
    with Cluster("--hosts", "6", "--racks", "2") as cluster:
        start = ("rollout", "start", "kernel", "--all", "--max-per-rack", "2", "--max-hosts")
        cluster.run(*start, "4")
        is_lowered = say(cluster, "rollout", "set", "kernel", "--max-hosts", HOSTS).returncode == 0
        is_refused = is_lowered and say(cluster, *start, HOSTS).returncode != 0
        is_reserved = say(cluster, "rollout", "set", "kernel", "--reserve", RESERVE).returncode == 0
        return is_refused or (is_reserved and not CONTROL)


finish(main)
