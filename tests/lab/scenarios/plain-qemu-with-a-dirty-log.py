"""Plain QEMU has KVM log a busy guest's writes, over and over, with no migration and no Baton. Nothing touches that guest's
memory, so any reset is the emulator's doing."""

import time

from lab.cluster import IMAGES
from lab.commands import each, until
from lab.guests import kernel_words
from lab.machines import HOSTS, on
from lab.plain_qemu import PlainQemu
from lab.scenario import Spoiled, check, say

LOGGING_S = 240
CONSOLE = "/run/logged.console"
FLAGS = f"""-m 128M -kernel {IMAGES}/kernel -initrd {IMAGES}/initrd -serial file:{CONSOLE} -no-reboot -no-shutdown
    -append '{kernel_words(201)} fill=24 hot=24 dirty=65536' -device virtio-rng-pci
    -netdev hubport,id=nic,hubid=0 -device virtio-net-pci,netdev=nic,romfile="""


def resets_on(host: str) -> bool:
    with PlainQemu(host, " ".join(FLAGS.split())) as qemu:
        until("the guest has booted", lambda: "is ready" in on(host, f"cat {CONSOLE}").stdout, 300)
        began, logs = time.monotonic(), 0
        while (runs := qemu.call("query-status")["running"]) and time.monotonic() < began + LOGGING_S:
            if qemu.call("query-dirty-rate")["status"] != "measuring":
                qemu.call("calc-dirty-rate", calc_time=100, calc_time_unit="millisecond", mode="dirty-bitmap")
                logs += 1
            time.sleep(0.1)
        say(f"{host}: it", "runs on" if runs else "has reset", f"after {logs} logs in {time.monotonic() - began:.0f} s")
        return not runs


def main() -> None:
    if any(each(resets_on, HOSTS)):
        raise Spoiled("a guest has reset by itself")


check(main)
