"""Plain QEMU moves the guest of drains.py back and forth, with no Baton. This gives the rate at which the emulator makes
guests reset by themselves."""

import contextlib

from lab.cluster import AS_AGENT, IMAGES
from lab.guests import ORDINARY_LOAD, Writer, boot_id, kernel_words
from lab.machines import on
from lab.plain_qemu import PlainQemu
from lab.scenario import Spoiled, check, say, tally

MIGRATIONS = 12
HOSTS = ("host-0", "host-1")
FLAGS = f"""-m 128M -kernel {IMAGES}/kernel -initrd {IMAGES}/initrd -append '{kernel_words(200)} {ORDINARY_LOAD}'
    -serial file:/run/plain.console -device virtio-rng-pci -drive file={IMAGES}/plain.qcow2,if=virtio,cache=none
    -netdev tap,id=nic,ifname=plain,script=no,downscript=no -device virtio-net-pci,netdev=nic,romfile="""


def main() -> None:
    for host in HOSTS:
        on(host, "ip tuntap add plain mode tap; ip link set plain master br0 up")
    on(HOSTS[0], f"{AS_AGENT} qemu-img create -q -f qcow2 {IMAGES}/plain.qcow2 64M")
    on(HOSTS[0], f"{AS_AGENT} chmod 666 {IMAGES}/plain.qcow2")
    flags = " ".join(FLAGS.split())
    with contextlib.ExitStack() as qemus:
        source = qemus.enter_context(PlainQemu(HOSTS[0], flags))
        boots = [boot_id(200)]
        writer = Writer(200)
        for number in range(1, MIGRATIONS + 1):
            destination = qemus.enter_context(PlainQemu(HOSTS[number % 2], flags, incoming=True))
            # About what Baton's TLS carries here, so that the dirty log is on for as long.
            source.call("migrate-set-parameters", max_bandwidth=10 << 20)
            source.begin_migration(destination)
            source.finish_migration(destination)
            source.end()
            source = destination
            boots.append(boot_id(200))
            has_reset = boots[-1] != boots[-2]
            tally("plain QEMU", 1, has_reset)
            say(f"migration {number}: the guest", "has reset" if has_reset else "runs on")
            writer = Writer(200) if has_reset else writer
    if len(set(boots)) > 1:
        raise Spoiled("the guest has reset by itself")


check(main)
