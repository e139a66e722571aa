"""An import passes its dry run and creates a VM that no host will start, if its base is named through a link to a folder.

Trigger: plain use. The overlay and its base are in the folder of images, and the header says templates/current/base.raw,
where `current` is a link to the folder v2.

What happens: the import sees a link only in the last part of a name. It leaves the overlay where it is, and names the
base by its real path. Each host then refuses the header: "was made over templates/current/base.raw".

What should: a file in the folder "with its backing files" is used where it is (from-libvirt.md). A base that is itself
a link is handled.

With --control the header names the folder v2.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from rig.imports import bootable, disk, domain, overlay, say, site


def main():
    with site() as at:
        (at.images / "templates/v2").mkdir(parents=True)
        (at.images / "templates/current").symlink_to("v2")
        bootable(at.images / "templates/v2/base.raw", "BOOTED")
        overlay(at.images / "db.qcow2", f"templates/{'v2' if CONTROL else 'current'}/base.raw")
        text = domain(disk(at.images / "db.qcow2", format="qcow2"))
        passes = say(at.cluster, "vm", "import", "-", "--dry-run", input=text).returncode == 0
        return passes and say(at.cluster, "vm", "import", "-", input=text).returncode != 0


finish(main)
