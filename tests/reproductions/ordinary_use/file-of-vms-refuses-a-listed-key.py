"""`vm create -f` refuses the keys of a last resort, and sends the reader to the page that lists them.

Trigger: plain use. A [[vms]] table has `when_stuck` and `longest_pause_s`, as in workloads/stuck-vms.toml.

What happens: "'longest_pause_s' is not a key of this table; docs/workloads.md lists them". That page lists it.

What should: `-f` takes "a workload's [[vms]] tables" (its help).

With --control the table lacks those keys.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from support.cluster import Cluster
from rig.imports import say


def main():
    with Cluster("--hosts", "1") as cluster:
        policy = "" if CONTROL else 'when_stuck = "pause"\nlongest_pause_s = 30\n'
        (cluster.dir / "vms.toml").write_text(f'[[vms]]\ngroup = "web"\nmemory_mib = 4\n{policy}')
        return say(cluster, "vm", "create", "-f", cluster.dir / "vms.toml").returncode != 0


finish(main)
