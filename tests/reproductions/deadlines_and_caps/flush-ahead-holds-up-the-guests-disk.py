"""A guest fills a thin qcow2 disk and never syncs. A flush takes 1 s, as on storage with a large write-back cache, and does not hold
up reads. While QEMU flushes ahead it holds the image's lock, so even the guest's reads wait for the flush, for as long as precopy lasts.
With --control there is no migration."""

import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.faulty_file import READ, FaultyFile
from support.real_guests import Guest, qemu_img


class Watched(FaultyFile):
    reads = []

    def _carry_out(self, operation, arguments):
        if operation == READ:
            self.reads.append(time.monotonic())
        return super()._carry_out(operation, arguments)


def main():
    with cluster_with_images("--hosts", "2") as (cluster, folder):
        qemu_img("create", "-f", "qcow2", folder / "db.qcow2", "1G")
        with Watched(folder / "db.qcow2") as disk:
            guest = Guest(cluster, "db", "--disk", "db.qcow2")
            guest.stat()
            write = "dd if=/dev/urandom of=/dev/vda bs=4k count=1 oflag=direct 2>/dev/null"
            guest.type(f"i=100; while sleep 0.2; do {write} seek=$((16*i++)); done &")
            guest.type(
                "while :; do dd if=/dev/vda of=/dev/null bs=4k count=1 skip=1600 iflag=direct 2>/dev/null; done &"
            )
            guest.stat()
            disk.flush_s = 1
            if not CONTROL:
                cluster.run("host", "set", "host-0", "--cap", "8Mbit")
                cluster.run("migrate", "db", "--pause-budget", "20s", "--deadline", "10m", "--no-wait")
            time.sleep(3)
            disk.reads = [time.monotonic()]
            time.sleep(15)
            times = [*disk.reads, time.monotonic()]
            gaps = [later - earlier for earlier, later in zip(times, times[1:])]
            waited = sum(gap for gap in gaps if gap > 0.5)
            print(
                f"{len(gaps)} reads in 15 s; the longest wait was {max(gaps):.2f} s, and long waits came to {waited:.1f} s"
            )
            return waited > 3


finish(main)
