"""`vm restart` ends a guest whose base has been replaced, and boots its overlay over the other image.

Trigger: a newer image is moved to the name of a running guest's base, as a nightly download does. Baton knows of that:
a dry run names it, and a drain's own restart is refused for it. The guest still has the right base open.

What happens: the check before `vm restart` asks only whether the names exist. The command exits with 0. The old base,
which only that process had open, is gone for good, and the guest reads another image's blocks among its own.

What should: the command "is refused, and the VM left running, unless it could start again: that takes ... the guest's
images" (runbook.md). Whatever was confirmed to a guest's client is never lost (promise 6).

With --control the base stays.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from rig.imports import guest_over_a_base, say, site


def main():
    with site() as at:
        guest, newer = guest_over_a_base(at)
        if not CONTROL:
            newer.rename(at.images / "base.raw")
            assert say(at.cluster, "drain", "host-0", "--dry-run", "--pause-budget", "20s").returncode == 1
        say(at.cluster, "vm", "restart", "db")
        if guest.shown()["state"] != "RUNNING":
            raise RuntimeError(guest.shown())
        read = guest.ask("read 1")
        print(f"The guest had 11 in slot 1, and reads: {read}")
        return read != "ok 11"


finish(main)
