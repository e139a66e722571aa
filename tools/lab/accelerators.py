"""The test accelerator (accelerator/), which hosts with Debian 13 have, and its own small guest."""

import json
import re
import socket
import uuid

from .machines import address, on

TYPE = "/sys/class/mdev_bus/accel/mdev_supported_types/accel-test"
SERIAL_PORT = 4442


class Accelerator:
    """A new mediated device. Its settings are those of `struct settings` in accel.h, and `regrow`."""

    def __init__(self, host: str, **settings: int) -> None:
        name = uuid.uuid4()
        self.host, self.path = host, f"/sys/bus/mdev/devices/{name}"
        on(host, f"echo {name} >{TYPE}/create")
        self.set(**settings)

    def set(self, **settings: int) -> None:
        on(self.host, "\n".join(f"echo {value} >{self.path}/accel/{name}" for name, value in settings.items()))

    def status(self) -> dict[str, int]:
        status: dict[str, int] = json.loads(on(self.host, f"cat {self.path}/accel/status").stdout)
        return status


def guest_flags(devices: list[Accelerator]) -> str:
    """For a QEMU that runs guest.c with those devices."""
    flags = "-m 32M -machine smm=off -no-reboot -kernel /opt/accelerator/guest"
    flags += f" -serial tcp:{address(devices[0].host)}:{SERIAL_PORT},server=on,wait=off"
    for number, device in enumerate(devices):
        flags += f" -device vfio-pci,id=d{number},sysfsdev={device.path},addr={number + 2:x},enable-migration=on"
    return flags


def ask_guest(host: str) -> tuple[int, int] | None:
    """How many errors that guest has found in its devices' registers and DMA, and how many devices it has."""
    try:
        with socket.create_connection((address(host), SERIAL_PORT), 20) as serial:
            serial.sendall(b"?")
            _, errors, devices = (int(word, 16) for word in serial.makefile().readline().split())
    except (OSError, ValueError):
        return None
    return errors, devices


def ask_batons_guest(host: str, name: str) -> tuple[int, int, int] | None:
    """The same of one that Baton runs, after the number of rounds in which it has used them since it booted."""
    said = on(host, f"printf '?' | baton vm console {name} --run-dir /run/baton-host", check=False).stdout
    answers = re.findall(r"([0-9a-f]{8}) ([0-9a-f]{8}) ([0-9a-f]{8})", said)
    if not answers:
        return None
    rounds, errors, devices = (int(word, 16) for word in answers[-1])
    return rounds, errors, devices


def devices_of(host: str, name: str) -> list[str]:
    """The UUIDs or PCI addresses that the guest's QEMU has, in the order of its slots."""
    words = on(host, f"cat /proc/{qemu_of(host, name)}/cmdline").stdout
    return re.findall(r"sysfsdev=[^,]*/([^,/]+)", words)


def qemu_of(host: str, name: str) -> int:
    return int(on(host, f"pgrep -f '^qemu-system.* guest={name},'").stdout)
