"""The storage fails writes for half a second, so two of a guest's flushes of its qcow2 disk fail, and the guest hears that. It then writes a block,
which the storage takes, loses, and reports once, to a sync of QEMU's own, in a discard.
baton-qemu has yet to count the second failed flush, since QEMU sends one error event a second at most. It takes that flush for the guest's hearing
of the new loss. The guest's fsync returns 0, and its block is gone. That breaks promise 6, and "a write that the storage lost is never hidden".
With --control the guest waits 2 s before it writes, and its fsync fails as it should. Needs root and FUSE."""

import errno
import os
import struct
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.faulty_file import FSYNC, WRITE, FaultyFile
from support.real_guests import Guest, qemu_img

SYNC = "dd if=/dev/null of=/dev/vda conv=fsync 2>/dev/null"
OUTAGE_S = 0.53


class Flaky(FaultyFile):
    writes_to_fail, began, undo, lost_at = 0, None, None, None

    def _carry_out(self, operation, arguments):
        if operation == WRITE and self.writes_to_fail:
            self.writes_to_fail -= 1
            if self.began:
                time.sleep(max(0, self.began + OUTAGE_S - time.monotonic()))
            self.began = self.began or time.monotonic()
            raise OSError(errno.EIO, "")
        if operation == WRITE and arguments[40:].startswith(b"precious"):
            _, offset, size = struct.unpack_from("<QQI", arguments)
            self.undo = os.pread(self.file, size, offset), offset
        if operation == FSYNC and self.undo:
            os.pwrite(self.file, *self.undo)
            self.undo, self.lost_at = None, time.monotonic()
            raise OSError(errno.EIO, "")
        return super()._carry_out(operation, arguments)


def write(text, block):
    return f"echo {text} | dd of=/dev/vda bs=4k seek={block} conv=sync oflag=direct 2>/dev/null"


def shows():
    with cluster_with_images("--hosts", 1) as (cluster, images):
        qemu_img("create", "-f", "qcow2", images / "db.qcow2", "2G")
        with Flaky(images / "db.qcow2") as disk:
            guest = Guest(cluster, "db", "--disk", "db.qcow2")
            guest.stat()
            # On a busy machine the guest may be too slow, so it has several tries.
            for turn in range(8):
                assert guest.succeeds(f"{write('old', 1600)} && {write('junk', 2048)} && {SYNC}")
                assert guest.succeeds(f"{write('more', 3000 + 32 * turn)} && echo precious >/p")
                time.sleep(2.5)
                disk.began, disk.lost_at, disk.writes_to_fail = None, None, 2
                precious = "dd if=/p of=/dev/vda bs=4k seek=1600 conv=sync oflag=direct 2>/dev/null"
                trim = "blkdiscard -o 8388608 -l 1048576 /dev/vda"
                assert guest.succeeds(f"! {SYNC} && ! {SYNC} && {'sleep 2 && ' * CONTROL}{precious} && {trim}")
                assert disk.lost_at
                synced = guest.succeeds(SYNC)
                kept = guest.succeeds("dd if=/dev/vda bs=4k skip=1600 count=1 iflag=direct | grep -q precious")
                print(
                    f"the loss came {disk.lost_at - disk.began:.2f} s after the first error;",
                    f"the guest's fsync succeeded: {synced}; it has its write: {kept}",
                )
                if synced and not kept:
                    return True
                assert guest.succeeds(f"until {SYNC}; do :; done")
                if CONTROL and turn == 2:
                    break
            return False


finish(shows)
