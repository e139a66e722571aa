"""A guest whose qcow2 disk has its write cache off has several writes in flight. The storage loses them all, and says so once. Some are confirmed.

With the cache off, each write's success says that it is saved. QEMU syncs after each, one sync at a time. The first fails, and
baton-qemu lets syncs succeed again a millisecond or so later, though the other writes were on the storage when it failed.
A raw disk passes here, since its syncs all wait together. With --control there is one write, which fails as it should. Needs root and FUSE.
"""

import errno
import os
import struct
import time

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.faulty_file import FSYNC, WRITE, FaultyFile
from support.real_guests import Guest, qemu_img

WRITES = 1 if CONTROL else 48


class LosesWrites(FaultyFile):
    """It takes that many writes, and answers them 5 ms apart. The next sync loses them, and fails. All else is sound."""

    is_armed, taken = False, None

    def _carry_out(self, operation, arguments):
        if operation == OPEN_FILE:
            # Direct, with parallel writes.
            return struct.pack("<Q2I", 0, 1 | 1 << 6, 0)
        if operation == FSYNC and self.is_armed and self.taken:
            self.is_armed = False
            for offset in self.taken:
                os.pwrite(self.file, bytes(4096), offset)
            raise OSError(errno.EIO, "")
        answer = super()._carry_out(operation, arguments)
        if operation == WRITE and self.is_armed:
            self.taken.append(offset := struct.unpack_from("<QQ", arguments)[1])
            wait(lambda: len(self.taken) >= WRITES, 20)
            time.sleep(0.005 * self.taken.index(offset))
        return answer


OPEN_FILE = 14


def shows():
    with cluster_with_images("--hosts", 1) as (cluster, images):
        qemu_img("create", "-f", "qcow2", "-o", "preallocation=full", images / "db.qcow2", "16M")
        with LosesWrites(images / "db.qcow2") as disk:
            guest = Guest(cluster, "db", "--disk", "db.qcow2")
            guest.stat()
            assert guest.succeeds("echo write through > /sys/block/vda/cache_type")
            disk.taken, disk.is_armed = [], True
            each = f"for i in $(seq {WRITES}); do"
            write = "dd if=/bin/busybox of=/dev/vda bs=4k count=1 seek=$((1600+i*9)) oflag=direct conv=fsync 2>&-"
            assert guest.succeeds(f"{each} ({write} && touch /ok$i) & done; wait; true")
            print("the storage lost", len(disk.taken), "writes")
            read = "dd if=/dev/vda bs=4k count=1 skip=$((1600+i*9)) iflag=direct 2>&- | cmp -s -n 4096 - /bin/busybox"
            assert guest.succeeds(f"{each} [ ! -e /ok$i ] || {read} || echo $i >>/lost; done")
            is_lost = guest.succeeds("echo confirmed and lost: $(wc -l </lost); [ -e /lost ]")
            print(*(line for line in guest.console_log().open(errors="replace") if line.startswith("confirmed")))
            return is_lost


finish(shows)
