"""A domain with an empty CD-ROM drive cannot be imported, if the drive's source has an attribute.

Trigger: plain use. oVirt gives every VM such a drive, which `virsh dumpxml` prints as <source startupPolicy='optional'/>.

What happens: the drive is not seen to be empty. It is an obstacle that no flag accepts: "Baton's disks are raw or qcow2
files; name the file in the XML". With file='' the whole message is " is not a file on this machine".

What should: an empty drive is a loss that the operator can accept, as it is with no <source> (from-libvirt.md).

With --control the drive has no <source>.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from rig.imports import blank, disk, domain, say, site

SOURCES = [""] if CONTROL else ["<source startupPolicy='optional'/>", "<source file='' startupPolicy='optional'/>"]


def main():
    with site() as at:
        root = disk(blank(at.old / "db.raw"))
        drives = (f"<disk type='file' device='cdrom'>{each}<target dev='sdc' bus='sata'/></disk>" for each in SOURCES)
        flags = ("vm", "import", "-", "--dry-run", "--accept-losses")
        return any([say(at.cluster, *flags, input=domain(root + drive)).returncode for drive in drives])


finish(main)
