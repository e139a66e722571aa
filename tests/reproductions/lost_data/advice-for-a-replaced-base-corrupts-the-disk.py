"""For a guest whose base has been replaced, Baton advises the one step that destroys its disk.

Trigger: a newer image is moved to the name of a running guest's base, and the guest's host is drained.

What happens: the dry run, the drain and `migration explain` say "put that file back under its name, or stop and start
the guest to use the new one", as for an ISO. The runbook says "Follow the advice". The old file has no name any more, so
the operator takes the second way. The guest boots its overlay over the other image, with no warning, and reads wrong data.

What should: a failure's advice is true (api.md), and confirmed writes are never lost (promise 6). cloud-images.md itself
says that a stopped guest "would boot over the new contents".

With --control the replaced image is an ISO, for which that advice is right.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT
from rig.imports import blank, guest_over_a_base, say, site


def main():
    with site() as at:
        blank(at.images / "tools.iso")
        guest, newer = guest_over_a_base(at, "--disk", "tools.iso,cdrom")
        newer.rename(at.images / ("tools.iso" if CONTROL else "base.raw"))
        assert say(at.cluster, "drain", "host-0", *PATIENT).returncode == 1
        if "or stop and start the guest" not in say(at.cluster, "migration", "explain", "db").stdout:
            return False
        say(at.cluster, "vm", "stop", "db")
        if say(at.cluster, "vm", "start", "db").returncode != 0:
            return False
        read = guest.ask("read 1")
        print(f"The guest had 11 in slot 1, and reads: {read}")
        return read != "ok 11"


finish(main)
