"""A guest whose owner allows a restart blocks its drain once its seed has been made again.

Trigger: plain use. A new cloud-init seed is moved to the name of a running guest's CD-ROM. The guest has
`--when-stuck restart`.

What happens: every replaced image counts as one that would keep the guest from starting. So the restart fails as
`vm_blocked`, with the advice to stop and start the guest, which is what the owner allowed, and which works.

What should: `restart` follows `incompatible` and `vm_blocked`, if the VM could start again (policies.md).

With --control the seed stays, and the guest cannot move live for its pause budget.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT
from support.real_guests import Guest
from rig.imports import blank, say, site


def main():
    with site() as at:
        stuck = ("--pause-budget", "1ms") if CONTROL else ()
        seed = blank(at.images / "seed.iso")
        Guest(at.cluster, "db", "--disk", "seed.iso,cdrom", "--when-stuck", "restart", *stuck).stat()
        if not CONTROL:
            blank(at.images / "new.iso").rename(seed)
        status = say(at.cluster, "drain", "host-0", *PATIENT).returncode
        assert status in (0, 1)
        return status == 1


finish(main)
