"""A QEMU that 0.2.0 started has SIGSTOP as that agent exits for its upgrade. The kernel sends the orphaned process group SIGHUP, which that
QEMU does not block, so the guest loses its memory. With --control QEMU is not stopped."""

import contextlib
import os
import select
import signal
from pathlib import Path

import support.cluster
from rig.cluster import finish
from rig.half_upgraded import upgrade_all_but
from rig.qemu_guests import CONTROL, cluster_with_images, qemus_of
from support.cluster import eventually
from support.real_guests import Guest
from support.releases import programs_of

RELEASE = "0ce8a3db"


def shows():
    support.cluster.PROGRAMS = programs_of(RELEASE)
    with cluster_with_images("--hosts", "2") as (cluster, _):
        Guest(cluster, "db").stat()
        host = cluster.host_of("db")
        [qemu] = qemus_of(cluster, host)
        upgrade_all_but(cluster, host)
        with open(os.pidfd_open(qemu)) as exited:
            if not CONTROL:
                os.kill(qemu, signal.SIGSTOP)
                threads = lambda: Path(f"/proc/{qemu}/task").glob("*/status")
                eventually(lambda: all("(stopped)" in each.read_text() for each in threads()), "QEMU to stop")
            cluster.kill(host, signal.SIGTERM)
            with contextlib.suppress(ProcessLookupError):
                os.kill(qemu, signal.SIGCONT)
            return bool(select.select([exited], [], [], 30)[0])


finish(shows)
