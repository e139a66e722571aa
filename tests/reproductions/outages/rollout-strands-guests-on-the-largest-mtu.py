"""A rollout passes its dry run, puts guests on the one host with a larger MTU, and can then never empty that host.

Trigger: host-2's bridge has an MTU of 9000, and the other two have 1500. Every guest booted at 1500, and still uses that.
host-2 has the most memory in use, by a VM with no NIC, so its turn comes last. Placement may happen to spare it.

What happens: the rollout moves a guest to host-2, though another host has room. It is then taken to need 9000, so
host-2 is `blocked` for good, and the rollout exits with 1. 0.3.0 finishes it.

What should: the rollout finishes, or its dry run says that it would not.

With --control all three have 1500.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT
from rig.split_hosts import say, split_cluster
from support.real_guests import Guest


def shows():
    with split_cluster([1500, 1500, 1500 if CONTROL else 9000]) as (cluster, _, _):
        for name in ("a", "b", "c"):
            Guest(cluster, name, "--nic", "br0")
        cluster.run("vm", "create", "medium", "--on", "host-1", "--memory", "448MiB")
        cluster.run("vm", "create", "large", "--on", "host-2", "--memory", "512MiB")
        rollout = ("rollout", "start", "kernel", "--all", *PATIENT)
        dry_run = say(cluster, *rollout, "--dry-run").returncode
        real = say(cluster, *rollout, "--exec", "true").returncode
        say(cluster, "rollout", "show", "kernel")
        say(cluster, "vm", "list")
        return dry_run == 0 and real != 0


finish(shows)
