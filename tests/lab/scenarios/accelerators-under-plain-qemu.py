"""The test accelerator works: plain QEMU moves a guest with two, from QEMU 10 to 10 and on to 11.1, and one regrows each
time. The devices check every byte that they load, and the guest checks their registers and DMA."""

import contextlib

from lab.accelerators import Accelerator, ask_guest, guest_flags
from lab.commands import until
from lab.machines import HOSTS
from lab.plain_qemu import PlainQemu
from lab.scenario import check, say

SYSTEMS = "debian-13,debian-13,debian-13-qemu-11"


def main() -> None:
    devices = {host: [Accelerator(host, bulk_blocks=2), Accelerator(host, bulk_blocks=2)] for host in HOSTS}
    with contextlib.ExitStack() as stack:
        qemus = [stack.enter_context(PlainQemu(host, guest_flags(devices[host]), host != HOSTS[0])) for host in HOSTS]
        assert [qemu.version for qemu in qemus] == ["10.0", "10.0", "11.1"]
        assert until("the guest answers", lambda: ask_guest(HOSTS[0]), 120) == (0, 2)
        for source, destination in zip(qemus, qemus[1:]):
            leaving, arriving = devices[source.host][0], devices[destination.host][0]
            # Nothing fits in 1 ms at that rate, so QEMU stays in precopy.
            source.call("migrate-set-parameters", downtime_limit=1, avail_switchover_bandwidth=1 << 20)
            source.begin_migration(destination)
            until("the device has loaded", lambda: arriving.status()["loads"], 120)
            leaving.set(regrow=1)
            source.finish_migration(destination)
            say(destination.host, status := arriving.status())
            assert status["loads"] == 2 and status["generation"] == leaving.status()["generation"]
            assert until("the guest answers", lambda: ask_guest(destination.host), 120) == (0, 2)


check(main)
