"""A guest with a disk, a NIC and a client that writes is drained four times. It runs under KVM, and keeps kvmclock."""

from lab.cluster import baton
from lab.guests import ORDINARY_LOAD, SLOW, a_guest, clock, show, unharmed
from lab.scenario import check, gist, say


def main() -> None:
    with a_guest(20, "host-0", words=ORDINARY_LOAD) as name, unharmed(20):
        for _ in range(4):
            host = show("vm", name)["host"]
            say(gist(baton("drain", host, *SLOW, timeout=400)))
            assert show("vm", name)["host"] != host
            baton("host", "undrain", host)
        assert clock(20).source == "kvm-clock"


check(main)
