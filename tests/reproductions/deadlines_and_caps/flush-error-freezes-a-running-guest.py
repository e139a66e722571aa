"""The storage of a guest's disk goes away for 30 s during precopy, as a soft NFS mount's does: each request waits 8 s, and then fails.
The guest has a write that it has not synced. One of its programs begins a read each second, and another prints a line every 50 ms.
The guest is never paused.

When Baton's flush ahead fails, it has QEMU put a node on the disk. QEMU's main thread waits for the requests in flight for that, so the
whole guest stands still until the storage answers. It should run on.

With --control the same outage comes with no migration."""

import errno
import socket
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images, longest_silence
from support.cluster import eventually
from support.faulty_file import FSYNC, READ, WRITE, FaultyFile
from support.real_guests import Guest, qemu_img


class SoftMount(FaultyFile):
    is_away, writes = False, 0

    def _carry_out(self, operation, arguments):
        self.writes += operation == WRITE
        if self.is_away and operation in (READ, WRITE, FSYNC):
            time.sleep(8)
            raise OSError(errno.EIO, "")
        return super()._carry_out(operation, arguments)


def main():
    with cluster_with_images("--hosts", "2") as (cluster, folder):
        qemu_img("create", "-f", "raw", folder / "db.img", "8M")
        with SoftMount(folder / "db.img") as disk:
            guest = Guest(cluster, "db", "--disk", "db.img")
            guest.stat()
            guest.type("dd if=/dev/urandom of=/dev/vda bs=4k count=1 seek=1600 oflag=direct")
            eventually(lambda: disk.writes, "the write")
            guest.type(
                "while :; do dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct 2>/dev/null & sleep 1; done &"
            )
            guest.type("while :; do echo tick; usleep 50000; done &")
            cluster.run("host", "set", "host-0", "--cap", "10Mbit/s")
            if not CONTROL:
                name = cluster.json("migrate", "db", "--no-wait", "--deadline", "10m")["name"]
            time.sleep(3)
            with socket.socket(socket.AF_UNIX) as line:
                line.connect(str(cluster.dir / "host-0/run/db/console.sock"))
                before = longest_silence(line, 2)
                disk.is_away = True
                silence = longest_silence(line, 30)
                disk.is_away = False
            if not CONTROL:
                print(cluster.run("migration", "show", name, status=None).stdout)
            print(f"the guest's longest silence: {before:.2f} s before the outage, {silence:.2f} s in it")
            return silence > 2


finish(main)
