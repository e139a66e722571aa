"""The guests' storage is moved: every agent is stopped, the folder is copied, and every agent is started with the new `storage-dir`.

A real guest runs on meanwhile, and its new agent adopts it with no remark, though it still writes to its disk in the old folder. Its next
migration completes onto the copy, and the same boot of the guest no longer has what it synced. Each name still leads to the file that it
always led to. The guest should keep its writes, or the migration or the agent's start be refused.
With --control the agents are restarted on the same folder.
"""

import signal
import subprocess

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest, qemu_img

HOSTS = ("host-0", "host-1", "host-2")


def main():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        (cluster.dir / "storage/images").unlink()
        subprocess.run(["cp", "-a", images, cluster.dir / "storage/images"], check=True)
        guest = Guest(cluster, "db", "--disk", "db.raw")
        assert guest.ask("write 1 11") == "ok"
        for host in HOSTS:
            cluster.kill(host, signal.SIGTERM)
        if not CONTROL:
            subprocess.run(["cp", "-a", cluster.dir / "storage", cluster.dir / "larger"], check=True)
            for host in HOSTS:
                cluster.set_flag(host, "--storage-dir", str(cluster.dir / "larger"))
        cluster.run("up", status=None)
        assert guest.ask("write 1 22") == "ok"
        print(cluster.run("vm", "list").stdout)
        cluster.run("migrate", "db", "--no-wait", "--pause-budget", "5s", "--deadline", "25s", status=None)
        assert wait(lambda: not guest.shown()["migration"], 60)
        answer = guest.ask("read 1")
        print(cluster.run("vm", "list").stdout, f"It synced 22, and reads: {answer}")
        return answer != "ok 22"


finish(main)
