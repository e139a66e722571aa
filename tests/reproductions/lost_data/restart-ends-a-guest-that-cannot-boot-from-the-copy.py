"""A guest was left running while its storage was moved, so no guest may boot from the copy that the hosts now have.
`vm restart` is accepted all the same. It ends the guest, which then stays down.

It breaks "the command is refused, and the VM left running, unless it could start again" (runbook.md). With --drain it is a drain that
shuts the guest down, which breaks "only once Baton has checked that it could start again" (policies.md).
The check reads a claim and looks for the images. It asks neither for the mark nor for the verdict on the host's mount.
With --control the agents are restarted on the same folder.
"""

import signal
import sys
import time

from rig.storages import CONTROL, HOSTS, copy, own_images, say, shown, storage_of
from rig.cluster import finish, wait
from rig.qemu_guests import cluster_with_images
from support.real_guests import Guest, qemu_img


def main():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        mark = own_images(cluster, images) / ".mark"
        guest = Guest(cluster, "db", "--disk", "db.raw", "--when-stuck", "restart")
        assert guest.ask("write 1 11") == "ok"
        assert wait(mark.exists, 30)
        copy(cluster.dir / "storage", cluster.dir / "larger")
        copied = mark.stat().st_size
        assert wait(lambda: mark.stat().st_size > copied + 2, 30)
        for host in HOSTS:
            cluster.kill(host, signal.SIGTERM)
            if not CONTROL:
                cluster.set_flag(host, "--storage-dir", str(cluster.dir / "larger"))
        cluster.run("up")
        for host in HOSTS:
            storage_of(cluster, host)
        cluster.await_state("vm", "db", "RUNNING")
        time.sleep(2)

        if "--drain" in sys.argv:
            say(cluster, "drain", "host-0", "--pause-budget", "20s", "--deadline", "20s", "--timeout", "60s")
        else:
            say(cluster, "vm", "restart", "db", "--timeout", "20s")
        runs = wait(lambda: shown(cluster, "vm", "db")["state"] == "RUNNING" and guest.qemu_pids(), 30)
        say(cluster, "vm", "list")
        return not runs


finish(main)
