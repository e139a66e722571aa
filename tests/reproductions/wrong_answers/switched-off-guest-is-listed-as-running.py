"""A guest that is off is listed as `running` for as long as its host cannot write to the shared storage.

Trigger: host-0's mount turns read-only (full storage does the same), and the guest is stopped.

What happens: its QEMU is gone and the agent knows it, but `vm show` says `running`, and `vm restart` is accepted and
never made. A VM that crashes under the same fault is rightly shown as `starting`.

What should: a VM is `RUNNING` only if its host says that it runs, and "is `STOPPED` once it has no process" (api.md).
Any state but `RUNNING` passes.

With --control the mount stays writable.
"""

from rig.bind_mount import BindMount
from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images, qemus_of
from support.cluster import eventually
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _):
        mount = BindMount(cluster.dir / "storage", cluster.dir / "mount")
        try:
            cluster.set_flag("host-0", "--storage-dir", mount.path)
            cluster.restart("host-0")
            guest = Guest(cluster, "db")
            if not CONTROL:
                mount.remount("ro")
            if cluster.run("vm", "stop", "db", "--force", "--no-wait", status=None).returncode == 4:
                return False
            eventually(lambda: not qemus_of(cluster, "host-0"), "QEMU to end", 30)
            wrong = not within(30, lambda: guest.shown()["state"] != "RUNNING")
            print(cluster.run("vm", "list").stdout)
            print("vm restart exits with", cluster.run("vm", "restart", "db", "--no-wait", status=None).returncode)
            return wrong
        finally:
            mount.close()


finish(shows)
