"""docs/from-libvirt.md: "A repeat with the first command's --idempotency-key succeeds if that command made the VM."
If the domain's disk has a backing file, as a clone of a cloud image does, the very same command exits with 2: "this
idempotency key was used for a different CreateVm; use a new one". With --control, the disk has no backing file."""

import sys

from rig.cluster import finish
from rig.imports import bootable, disk, domain, overlay, say, site


def main():
    with site() as at:
        base = bootable(at.old / "base.raw", "BOOTED")
        overlay(at.old / "db.qcow2", base.name)
        text = domain(disk(base) if "--control" in sys.argv else disk(at.old / "db.qcow2", format="qcow2"))
        command = ("vm", "import", "-", "--accept-losses", "--idempotency-key", "import-db")
        assert say(at.cluster, *command, input=text).returncode == 0
        status = say(at.cluster, *command, input=text).returncode
        assert status != 5
        return status != 0


finish(main)
