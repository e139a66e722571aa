"""The storage loses a guest's write and says so once, to a sync that QEMU makes by itself for a qcow2 disk. The guest never hears.

The guest writes a block, trims another part of the disk (as fstrim, or a file system mounted with `discard`), and then syncs. To order
its metadata, qcow2 syncs the file within the discard. That sync fails, QEMU drops the error, and the discard succeeds. baton-qemu takes it for the
guest's own, since the guest runs and no flush was asked for, and so lets the next succeed. The guest's fsync returns 0 and its block is gone.
With --far-write the guest, instead of trimming, first writes to a new 512 MiB of its disk, for which qcow2 syncs too. That other write
fails, but the sync that should save the lost one still succeeds.
With --control the guest does not trim, and its sync fails as it should. Needs root and FUSE.
"""

import errno
import os
import struct
import sys

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.faulty_file import FSYNC, WRITE, FaultyFile
from support.real_guests import Guest, qemu_img


class LosesUnsyncedWrites(FaultyFile):
    """Once `mark` is set, a write of data that begins so is lost by the next sync, which fails. All else is sound."""

    mark, undo, has_failed = None, None, False

    def _carry_out(self, operation, arguments):
        if operation == WRITE and self.mark and arguments[40:].startswith(self.mark):
            _, offset, size = struct.unpack_from("<QQI", arguments)
            self.mark, self.undo = None, (os.pread(self.file, size, offset), offset)
        if operation == FSYNC and self.undo:
            os.pwrite(self.file, *self.undo)
            self.undo, self.has_failed = None, True
            raise OSError(errno.EIO, "")
        return super()._carry_out(operation, arguments)


def write(text, block):
    return f"echo {text} | dd of=/dev/vda bs=4k seek={block} conv=sync oflag=direct 2>/dev/null"


def shows():
    sync = "dd if=/dev/null of=/dev/vda conv=fsync 2>/dev/null"
    with cluster_with_images("--hosts", 1) as (cluster, images):
        qemu_img("create", "-f", "qcow2", images / "db.qcow2", "2G")
        with LosesUnsyncedWrites(images / "db.qcow2") as disk:
            guest = Guest(cluster, "db", "--disk", "db.qcow2")
            guest.stat()
            assert guest.succeeds(f"{write('old', 1600)} && {write('junk', 2048)} && {sync}")
            disk.mark = b"precious"
            assert guest.succeeds(f"{write('precious', 1600)} && {write('more', 3000)}")
            trigger = (
                write("far", 300_000) if "--far-write" in sys.argv else "blkdiscard -o 8388608 -l 1048576 /dev/vda"
            )
            print(
                "the trigger succeeded:",
                CONTROL or guest.succeeds(trigger),
                "; the storage has reported the loss:",
                disk.has_failed,
            )
            synced = guest.succeeds(sync)
            kept = guest.succeeds("dd if=/dev/vda bs=4k skip=1600 count=1 iflag=direct | grep -q precious")
            print("the guest's sync succeeded:", synced, "; it has its write:", kept)
            print(
                *(line for line in (cluster.dir / "host-0/log").open() if "sync_failed" in line or "qemu_said" in line)
            )
            assert disk.has_failed
            return synced and not kept


finish(shows)
