"""A running guest whose base has been written over moves, and nothing tells the operator.

Trigger: `cp newer.raw base.raw`, or a download to that name, under a running guest. The file keeps its inode.

What happens: only a base's identity and a raw one's size are checked. The dry run passes, the drain finishes, and
`vm show` has no note, though the guest now reads another image's blocks.

What should: "Never change a base, or put another file under its name. A running guest then refuses to move"
(cloud-images.md). That refusal is the only way in which an operator would hear of it.

With --control the base is left alone.
"""

import shutil

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT
from rig.imports import guest_over_a_base, say, site


def main():
    with site() as at:
        guest, newer = guest_over_a_base(at)
        if not CONTROL:
            shutil.copyfile(newer, at.images / "base.raw")
        moved = say(at.cluster, "drain", "host-0", *PATIENT).returncode == 0
        read = guest.ask("read 1")
        print(f"The guest had 11 in slot 1, and reads: {read}")
        return moved and read != "ok 11"


finish(main)
