"""Half way through an upgrade, a guest loses its memory although its destination never ran it, and says so.

Trigger: the source's agent is of the last release, and the destination's is new. The destination's mount is read-only
for 10 s from when the grant arrives. With --kill its QEMU is killed then instead, which shows the bug only sometimes.

What happens: the new destination claims the guest before it would run it, and then refuses with never_granted. The old
source takes that claim for proof that the guest ran there, and ends the only copy. The guest boots again.

What should: the guest keeps its memory, as it does if both agents are old (--all-old) or both new.

With --control the source is upgraded too.
"""

import contextlib
import os
import signal
import sys
import time

import support.cluster
from rig.bind_mount import BindMount
from rig.cluster import finish
from rig.half_upgraded import upgrade_all_but
from rig.qemu_guests import CONTROL, cluster_with_images, held, qemus_of
from support.real_guests import Guest
from support.releases import programs_of

RELEASE = "0ce8a3db"


@contextlib.contextmanager
def own_mount(cluster, host):
    """Yields a function that remounts the storage, for that host alone, as "ro" or "rw"."""
    with contextlib.closing(BindMount(cluster.dir / "storage", cluster.dir / "mount")) as mount:
        cluster.set_flag(host, "--storage-dir", mount.path)
        cluster.restart(host)
        yield mount.remount


def shows():
    support.cluster.PROGRAMS = programs_of(RELEASE)
    with cluster_with_images("--hosts", "2") as (cluster, _), own_mount(cluster, "host-1") as remount:
        guest = Guest(cluster, "db")
        boot = guest.stat().boot
        if "--all-old" not in sys.argv:
            upgrade_all_but(cluster, *([] if CONTROL else ["host-0"]))
        with held(cluster, "db", "host-1", "handover") as migration:
            if "--kill" not in sys.argv:
                remount("ro")
            else:
                os.kill(qemus_of(cluster, "host-1")[0], signal.SIGKILL)
                time.sleep(2)
        if "--kill" not in sys.argv:
            time.sleep(10)
            remount("rw")
        state = cluster.await_state("migration", migration, "COMPLETED", "RELOCATED", "FAILED")["state"]
        cluster.await_state("vm", "db", "RUNNING")
        rebooted = guest.stat().boot != boot
        print(f"The migration is {state}. The guest has", "booted again." if rebooted else "kept its memory.")
        return rebooted


finish(shows)
