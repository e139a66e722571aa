"""Hosts have Debian 12, Debian 13, and Debian 13 with QEMU 11.1, each with its own package. A guest whose memory is
compared goes round them one way, and then the other."""

from lab.cluster import baton
from lab.guests import ORDINARY_LOAD, SLOW, a_guest, unharmed
from lab.scenario import check, gist, say

SYSTEMS = "debian-12,debian-13,debian-13-qemu-11"


def main() -> None:
    with a_guest(29, "host-0", "--compare-memory", words=ORDINARY_LOAD) as name, unharmed(29):
        for number in (1, 2, 0, 2, 1, 0):
            say(gist(baton("migrate", name, "--to", f"host-{number}", *SLOW, timeout=400)))


check(main)
