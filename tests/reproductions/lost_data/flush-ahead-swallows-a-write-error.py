"""The storage acknowledges a write from its cache, fails to write it back, and says so once, at the next fsync of the descriptor that
wrote it (as Linux and write-behind file systems do). While the guest is in precopy, that fsync is Baton's flush ahead, on QEMU's own
descriptor, and its answer is thrown away. The guest's fsync then succeeds, though its data is gone.
With --control there is no migration, and the guest gets the error."""

import errno
import re
import struct
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.faulty_file import FSYNC, WRITE, FaultyFile
from support.real_guests import Guest, qemu_img


class WriteBehind(FaultyFile):
    loses_next = owes_error = False

    def _carry_out(self, operation, arguments):
        if operation == WRITE and self.loses_next:
            self.loses_next, self.owes_error = False, True
            return struct.pack("<2I", len(arguments) - 40, 0)
        if operation == FSYNC and arguments[0] and self.owes_error:
            self.owes_error = False
            raise OSError(errno.EIO, "")
        return super()._carry_out(operation, arguments)


def main():
    with cluster_with_images("--hosts", "2") as (cluster, folder):
        qemu_img("create", "-f", "raw", folder / "db.img", "8M")
        with WriteBehind(folder / "db.img") as disk:
            guest, console = Guest(cluster, "db", "--disk", "db.img"), cluster.dir / "host-0/run/db/console.log"
            guest.stat()
            if not CONTROL:
                cluster.run("host", "set", "host-0", "--cap", "8Mbit")
                cluster.run("migrate", "db", "--deadline", "10m", "--no-wait")
                time.sleep(4)
            disk.loses_next = True
            write = "dd if=/dev/urandom of=/dev/vda bs=4k count=1 oflag=direct"
            guest.type(f"{write} seek=1600 && sleep 1 && {write} seek=1601 conv=fsync; echo synced$?")
            status = eventually(lambda: re.search(rb"synced(\d)", console.read_bytes()), "the sync")[1]
            is_lost = not any(disk.path.read_bytes()[1600 * 4096 : 1601 * 4096])
            print(
                cluster.run("migration", "list").stdout, f"the guest's sync gave {status}; the block is lost: {is_lost}"
            )
            return is_lost and status == b"0"


finish(main)
