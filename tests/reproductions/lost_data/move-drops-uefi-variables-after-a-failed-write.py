"""A UEFI guest sets a variable while it is being copied, at a moment when the storage has no room. The manual says that such a guest
cannot move. It moves, COMPLETED in one attempt, and arrives with its flash as it was before that write: what the guest reads from
its flash differs across the move. That breaks promise 2 (identical device state). A refusal, or another attempt, would pass.
With --control the same write fails just before the migration, which then carries the variable and even saves it.
With --reboot it also shows, in some minutes, what the next boot finds of a variable that was set after the move, on sound storage."""

import sys

from rig.uefi import UefiShell, add_uefi, boot_once
from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.faulty_file import FaultyFile
from support.real_guests import copying, qemu_img

FLASH = 0xFFC00000
NAMES = ("Before", "During", "After")


def main():
    with cluster_with_images("--hosts", 2) as (cluster, images):
        add_uefi(images)
        boot_once(images)
        qemu_img("create", "-f", "raw", images / "db.raw", "8M")
        with FaultyFile(images / "db.vars") as storage:
            uefi = ("--uefi", "ovmf.fd,vars=db.vars", "--memory", "128MiB")
            cluster.run("vm", "create", "db", "--on", "host-0", "--disk", "db.raw", *uefi)
            shell = UefiShell(cluster, "db")
            shell.await_prompt()
            shell.set("Before")
            place = FLASH + (images / "db.vars").read_bytes().index("Before".encode("utf-16-le"))
            read_flash = lambda: shell.run(f"dmem {place:x} 70").strip()

            def set_while_full():
                storage.is_full = True
                shell.set("During")
                storage.is_full = False
                assert storage.refused_writes > 0
                print(f"the storage refused {storage.refused_writes} writes, and has room again")
                return read_flash()

            before = CONTROL and set_while_full()
            with copying(cluster, "db") as name:
                before = before or set_while_full()
                assert cluster.host_of("db") == "host-0"
            ended = cluster.await_state("migration", name, "COMPLETED", "FAILED")
            print("the migration is", ended["state"], "after", ended["attempts"], "attempt(s)")
            after = read_flash()
            print(f"its flash before the move:\n{before}\nand after it:\n{after}")
            shell.set("After")
            cluster.run("vm", "stop", "db", "--force")
        if "--reboot" in sys.argv:
            stored = lambda: [name for name in NAMES if name.encode("utf-16-le") in (images / "db.vars").read_bytes()]
            print("its file has", *stored())
            cluster.run("vm", "start", "db")
            eventually(lambda: "After" not in stored() or "startup.nsh" in shell.seen(), "its next boot", 600)
            print("and at its next boot", *stored())
            cluster.run("vm", "stop", "db", "--force")
        return before != after


finish(main)
