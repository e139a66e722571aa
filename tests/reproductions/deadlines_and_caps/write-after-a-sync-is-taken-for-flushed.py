"""A guest syncs its raw disk, writes to it again at once without a sync, and then rests for 15 s. Every flush takes 2 s from then on.
The source samples the counts of writes and flushes, sees that both have risen, takes the disk for flushed, and leaves the flush out of its
prediction. QEMU flushes in the pause, which overruns its budget. The migration should be refused, as it is with --control, which leaves
the sync out."""

import socket
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images, longest_silence
from support.cluster import eventually
from support.faulty_file import FaultyFile
from support.real_guests import Guest, qemu_img


def main():
    with cluster_with_images() as (cluster, folder):
        qemu_img("create", "-f", "raw", folder / "db.img", "8M")
        with FaultyFile(folder / "db.img") as disk:
            guest, console = Guest(cluster, "db", "--disk", "db.img"), cluster.dir / "host-0/run/db/console.log"
            guest.stat()
            write = "dd if=/dev/urandom of=/dev/vda bs=4k seek=1600 count=1 oflag=direct 2>/dev/null"
            guest.type(f"{write} {'' if CONTROL else 'conv=fsync'}; {write}; echo written$?")
            eventually(lambda: b"written0" in console.read_bytes(), "the writes")
            disk.flush_s = 2
            guest.type("while :; do echo .; usleep 20000; done &")
            time.sleep(15)
            with socket.socket(socket.AF_UNIX) as line:
                line.connect(str(console.with_name("console.sock")))
                migration = cluster.json("migrate", "db", "--deadline", "30s", "--no-wait")["name"]
                silence = longest_silence(line, 15)
            cluster.await_state("migration", migration, "COMPLETED", "FAILED")
            print(cluster.run("migration", "show", migration).stdout)
            print(f"the guest stood still for {silence:.2f} s")
            return silence > 1.5


finish(main)
