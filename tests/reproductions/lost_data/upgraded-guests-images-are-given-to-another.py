"""After a whole upgrade, and a move to a new baton-qemu, a guest's images still have none of the new protection.

Trigger: the guest was booted by the last release. Everything is upgraded, and it is moved. It is stopped for a while,
and another guest is created on its read-only disk, without ",readonly".

What happens: only a boot writes IMAGE.readers/VM and the index of renamed files; an arrival does not. The second guest
is accepted and writes the image, and the first can no longer start.

What should: "No VM may write what another reads" (real-guests.md).

With --control the first guest is booted after the upgrade.
"""

import support.cluster
from rig.cluster import finish
from rig.half_upgraded import upgrade_all_but
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest
from support.releases import programs_of

RELEASE = "0ce8a3db"


def shows():
    support.cluster.PROGRAMS = programs_of(RELEASE)
    with cluster_with_images("--hosts", "2") as (cluster, images):
        (images / "base.raw").write_bytes(bytes(2**21))
        if CONTROL:
            upgrade_all_but(cluster)
        Guest(cluster, "db", "--disk", "base.raw,readonly").stat()
        if not CONTROL:
            upgrade_all_but(cluster)
        cluster.run("migrate", "db", "--to", "host-1", "--pause-budget", "20s")
        cluster.run("vm", "stop", "db", "--force")
        other = Guest(cluster, "web", "--disk", "base.raw", "--no-wait")
        if cluster.await_state("vm", "web", "RUNNING", "FAILED")["state"] == "RUNNING":
            other.ask("write 0 7")
        changed = any((images / "base.raw").read_bytes())
        cluster.run("vm", "start", "db", "--no-wait")
        state = cluster.await_state("vm", "db", "RUNNING", "FAILED")["state"]
        print(f"The image is {'overwritten' if changed else 'intact'}, and its reader is {state}.")
        return changed


finish(shows)
