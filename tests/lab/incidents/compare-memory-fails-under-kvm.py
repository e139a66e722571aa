"""A sound Linux guest with --compare-memory cannot move under KVM. As the destination's QEMU loads the vCPU, KVM writes
the time into the guest's kvmclock record, so the digests differ, and Baton blames the hosts' memory and network cards.
It should move. With --control the guest does not use kvmclock."""

from lab.cluster import baton
from lab.guests import SLOW, a_guest
from lab.scenario import CONTROL, finish, gist


def main() -> bool:
    with a_guest(30, "host-0", "--compare-memory", words="no-kvmclock" if CONTROL else "") as name:
        moved = baton("migrate", name, "--to", "host-1", *SLOW, check=False, timeout=400)
        print(gist(moved, 5))
        assert moved.returncode == 0 or "checksum:" in moved.stdout, "it failed for another reason"
        return moved.returncode != 0


finish(main)
