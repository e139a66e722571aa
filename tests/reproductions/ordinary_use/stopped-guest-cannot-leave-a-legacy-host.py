"""A stopped guest whose device can regrow blocks the drain of a legacy host, though its move would send nothing.

Trigger: plain use. Both hosts are legacy. The operator stops the guest, which cannot move live, and drains its host.

What happens: Need::to_migrate asks for a host with the reusable protocol even for a guest that is off. The drain ends
incomplete with `incompatible`. (A VM that is down for a failed start is let go.)

What should: "a drain moves it without starting it" (real-guests.md).

With --control its device cannot regrow.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", "2", "--legacy-hosts", "2") as (cluster, _):
        Guest(cluster, "db", "--devices", "1", *([] if CONTROL else ["--regrow", "64KiB"]))
        cluster.run("vm", "stop", "db", "--force", "--timeout", "1m")
        done = cluster.run("drain", "host-0", status=None)
        print(done.stdout, done.stderr)
        assert done.returncode in (0, 1)
        return cluster.host_of("db") == "host-0"


finish(main)
