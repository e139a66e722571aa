"""A drain gives `incompatible` for a guest whose image was replaced, and the note outlasts the guest's stop.

Trigger: a new ISO is moved to the name of a running guest's CD-ROM, and its host is drained. Then the guest is stopped.

What happens: the dry run says `vm_blocked`, and the drain `incompatible`, for which the runbook says "Add or uncordon a
host". Once the guest is off, `vm list` and `vm show` still say that the image "is no longer the file that the guest has open".

What should: a failure has a true reason (api.md); `vm_blocked` is "the VM itself cannot move, as when one of its images is
gone" (runbook.md). A stopped guest has no file open.

With --control the ISO stays.
"""

import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT
from support.real_guests import Guest
from rig.imports import blank, say, site


def main():
    with site() as at:
        iso = blank(at.images / "tools.iso")
        Guest(at.cluster, "db", "--disk", "tools.iso,cdrom").stat()
        if not CONTROL:
            blank(at.images / "new.iso").rename(iso)
        say(at.cluster, "drain", "host-0", "--dry-run", *PATIENT)
        is_misnamed = "incompatible" in say(at.cluster, "drain", "host-0", *PATIENT).stdout
        at.cluster.run("vm", "stop", "db")
        time.sleep(5)
        return "has open" in say(at.cluster, "vm", "list").stdout or is_misnamed


finish(main)
