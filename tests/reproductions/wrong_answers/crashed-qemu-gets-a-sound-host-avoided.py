"""The source's QEMU is killed in precopy, as by the OOM killer. That is held against the sound destination, which is `avoided` (P146).
journal/bugs/stopped-guest-gets-a-sound-host-avoided.md says that a source's dead process no longer is.
With --control its baton-qemu is killed instead."""

import os
import signal
import time

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images, qemus_of
from support.cluster import eventually
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", 2) as (cluster, _):
        cluster.run("host", "set", "host-0", "--cap", "20Mbit/s")
        Guest(cluster, "db").stat()
        cluster.run("migrate", "db", "--no-wait", *PATIENT)
        eventually(lambda: qemus_of(cluster, "host-1"), "the attempt")
        time.sleep(2)
        (pid,) = cluster.vm_processes("host-0") if CONTROL else qemus_of(cluster, "host-0")
        os.kill(pid, signal.SIGKILL)
        blamed = within(5, lambda: (host := cluster.json("host", "show", "host-1"))["last_failure"] and host)
        print(blamed and (blamed["avoided"], blamed["last_failure"]))
        return bool(blamed)


finish(main)
