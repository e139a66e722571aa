"""A guest has written here and there on a large, thin qcow2 disk, and has not synced. Each write to the storage takes 20 ms.
QEMU keeps the changed tables in its own memory, where flushing the file ahead neither writes nor counts them, so it writes them all
in the pause, which overruns its budget. With --control the guest syncs first."""

import socket
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images, longest_silence
from support.cluster import eventually
from support.faulty_file import WRITE, FaultyFile
from support.real_guests import Guest, qemu_img

TABLES = 120


class SlowWrites(FaultyFile):
    write_s = 0

    def _carry_out(self, operation, arguments):
        time.sleep(self.write_s if operation == WRITE else 0)
        return super()._carry_out(operation, arguments)


def main():
    with cluster_with_images() as (cluster, folder):
        qemu_img("create", "-f", "qcow2", folder / "db.qcow2", "100G")
        with SlowWrites(folder / "db.qcow2") as disk:
            guest, console = Guest(cluster, "db", "--disk", "db.qcow2"), cluster.dir / "host-0/run/db/console.log"
            guest.stat()
            write = "dd if=/dev/urandom of=/dev/vda bs=4k count=1 oflag=direct 2>/dev/null"
            spread = f"for j in 0 16; do for i in $(seq {TABLES}); do {write} seek=$((i*131072+j)); done; done"
            guest.type(f"{spread}; {write} seek=131072 {'conv=fsync' * CONTROL}; echo written$?")
            eventually(lambda: b"written0" in console.read_bytes(), "the writes", 120)
            disk.write_s = 0.02
            guest.type("while :; do echo .; usleep 20000; done &")
            with socket.socket(socket.AF_UNIX) as line:
                line.connect(str(console.with_name("console.sock")))
                migration = cluster.json("migrate", "db", "--pause-budget", "300ms", "--deadline", "30s", "--no-wait")
                silence = longest_silence(line, 35)
            cluster.await_state("migration", migration["name"], "COMPLETED", "FAILED")
            print(cluster.run("migration", "show", migration["name"]).stdout)
            print(f"the guest stood still for {silence:.2f} s")
            return silence > 1.5


finish(main)
