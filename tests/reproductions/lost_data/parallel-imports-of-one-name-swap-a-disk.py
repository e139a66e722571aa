"""If two domains of one name are imported at once, the import that succeeds boots half of the other domain's disk.

Trigger: two libvirt hosts each have a domain db with a disk db.raw, and a job imports from both. Here each import is
paused for a moment in its copy, only to fix the order.

What happens: both use the same temporary name. The second removes the first's file and begins its own. The first ends
its copy into the removed file, gives the second's unfinished one the final name, creates the VM, and exits with 0. The
guest runs on part of another tenant's disk, and the second's `cp` goes on writing under it.

What should: "No file is ever replaced", and the guest keeps its disks (from-libvirt.md). The later import is refused.

With --control the second domain has another name.
"""

import signal

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from support.cluster import PATIENCE_S
from rig.imports import LARGE, first_boot, import_paused_in_its_copy, send, site


def main():
    with site() as at, import_paused_in_its_copy(at, "one", "db") as first:
        assert first.poll() is None, "the first import was not caught in its copy"
        with import_paused_in_its_copy(at, "another", "other" if CONTROL else "db"):
            send(first, signal.SIGCONT)
            status = first.wait(PATIENCE_S)
            print(f"The import from one exited with {status}.")
            if status != 0:
                assert not CONTROL
                return False
            image = at.cluster.json("vm", "show", "db")["spec"]["qemu"]["disks"][0]["image"]
            booted, size = first_boot(at.cluster, "db"), (at.images / image).stat().st_size
            print(f"{booted}, which has {size >> 20} of {LARGE >> 20} MiB.")
            return (booted, size) != ("BOOTED the disk of one", LARGE)


finish(main)
