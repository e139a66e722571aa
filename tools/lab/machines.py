"""The emulated machines: their network, their power, and commands on them. The emulator has AMD-V, so they have KVM."""

import fcntl
import os
import signal
import uuid
from pathlib import Path
from typing import IO

from . import RUN, LabError
from .commands import PATIENCE_S, Done, command_line_of, run, spawn, until
from .image import EMULATOR
from .namespaces import CONTROL

HOSTS = ("host-0", "host-1", "host-2")
SERVER = "nfs"
NUMBERS = {SERVER: 9, "host-0": 10, "host-1": 11, "host-2": 12}
# Guests have a segment of their own. This is the address of their clients.
CLIENT = "198.51.100.1"
CARD = ("0000:00:10.0", "0000:00:10.1")
TIME_TO_BOOT_S = 600


def address(machine: str) -> str:
    return f"192.0.2.{NUMBERS[machine]}"


def image_of(machine: str) -> Path:
    """A link to the folder that image.build() made."""
    return RUN / f"{machine}.image"


def make_network() -> None:
    run("ip", "link", "set", "lo", "up")
    for nic, own in enumerate([CONTROL, CLIENT]):
        run("ip", "link", "add", f"net{nic}", "address", f"02:00:00:00:{nic:02x}:01", "up", "type", "bridge")
        run("ip", "address", "add", f"{own}/24", "dev", f"net{nic}")
        for machine in NUMBERS:
            run("ip", "tuntap", "add", f"{machine}-{nic}", "mode", "tap")
            run("ip", "link", "set", f"{machine}-{nic}", "master", f"net{nic}", "up")


def make_disk(machine: str) -> None:
    base = image_of(machine).resolve() / "root.raw"
    run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, RUN / f"{machine}.qcow2")


def ssh_command(machine: str) -> list[str]:
    options = """StrictHostKeyChecking=no UserKnownHostsFile=/dev/null LogLevel=ERROR BatchMode=yes ConnectTimeout=30
                 ServerAliveInterval=20 KexAlgorithms=curve25519-sha256""".split()
    key = str(image_of(machine) / "key")
    return ["ssh", "-F", "/dev/null", "-i", key, *(f"-o{option}" for option in options), f"root@{address(machine)}"]


def on(
    machine: str, script: str, check: bool = True, timeout: float = PATIENCE_S, stdin: IO[bytes] | None = None
) -> Done:
    """Runs a shell script there, as root."""
    return run(*ssh_command(machine), f"set -e\n{script}", check=check, timeout=timeout, stdin=stdin)


def put(machine: str, source: Path, target: str) -> None:
    with open(source, "rb") as file:
        on(machine, f"mkdir -p $(dirname {target}); cat >{target}", stdin=file)


def emulator_of(machine: str) -> int | None:
    """The process that emulates the machine, or None while it is off."""
    try:
        pid = int((RUN / f"{machine}.pid").read_text())
    except (OSError, ValueError):
        return None
    return pid if machine in command_line_of(pid) else None


def expect_a_boot(machine: str) -> None:
    with open(RUN / f"{machine}.boots", "a") as boots:
        boots.write(".")


def has_reset_by_itself(machine: str) -> bool:
    """That is a fault of the emulator's."""
    console, boots = RUN / f"{machine}.console", RUN / f"{machine}.boots"
    return console.exists() and console.read_bytes().count(b"] Linux version ") > len(boots.read_text())


def fit_card(host: str) -> None:
    """From its next power-on the host has an IOMMU, and a PCI card at CARD. That has two functions in one IOMMU group: a
    NIC on the guests' network, and a source of random numbers."""
    run("ip", "tuntap", "add", f"{host}-card", "mode", "tap")
    run("ip", "link", "set", f"{host}-card", "master", "net1", "up")
    (RUN / f"{host}.card").touch()


def has_card(host: str) -> bool:
    return (RUN / f"{host}.card").exists()


def card_flags(host: str) -> list[str]:
    if not has_card(host):
        return []
    behind_iommu = "disable-legacy=on,iommu_platform=on"
    return f"""-device intel-iommu -netdev tap,id=card,ifname={host}-card,script=no,downscript=no
        -device virtio-net-pci,netdev=card,mac=02:00:00:00:02:{NUMBERS[host]:02x},romfile=,addr=10.0,multifunction=on,{behind_iommu}
        -device virtio-rng-pci,addr=10.1,{behind_iommu}""".split()


def power_on(machine: str) -> None:
    if emulator_of(machine):
        return
    is_host, image = machine in HOSTS, image_of(machine)
    # Without tsc=reliable, Linux falls back to the HPET.
    words = "root=/dev/vda rw console=ttyS0 net.ifnames=0 mitigations=off tsc=reliable no_timer_check"
    words += f" intel_iommu=on systemd.hostname={machine} ip={address(machine)}:::255.255.255.0::eth0:off"
    flags = f"""-name {machine} -nodefaults -display none -machine q35 -accel tcg,thread=multi -cpu EPYC,+svm,+npt
        -smp {2 if is_host else 1} -m {"2G" if is_host else "1G"} -uuid {uuid.uuid5(uuid.NAMESPACE_DNS, machine)}
        -serial chardev:console""".split()
    flags += [*card_flags(machine), "-device", "virtio-rng-pci"]
    for nic in range(2 if is_host else 1):
        flags += ["-netdev", f"tap,id=n{nic},ifname={machine}-{nic},script=no,downscript=no"]
        flags += ["-device", f"virtio-net-pci,netdev=n{nic},mac=02:00:00:00:{nic:02x}:{NUMBERS[machine]:02x},romfile="]
    flags += ["-kernel", f"{image}/kernel", "-initrd", f"{image}/initrd", "-append", words]
    flags += [
        "-drive",
        f"file={RUN}/{machine}.qcow2,if=virtio,cache=writeback,cache.no-flush=on",
        "-pidfile",
        f"{RUN}/{machine}.pid",
    ]
    flags += ["-chardev", f"file,id=console,path={RUN}/{machine}.console,append=on"]
    expect_a_boot(machine)
    spawn(machine, EMULATOR, *flags)


def power_off(machine: str) -> None:
    if pid := emulator_of(machine):
        # Its command line is gone well before its files are closed, and until then no other could start.
        with open(RUN / f"{machine}.pid", "a") as locked:
            os.kill(pid, signal.SIGKILL)
            fcntl.lockf(locked, fcntl.LOCK_EX)


def freeze(machine: str) -> None:
    """It stays on, and does nothing, until its power is cut."""
    if pid := emulator_of(machine):
        os.kill(pid, signal.SIGSTOP)


def boot_id(machine: str) -> str | None:
    """None if it does not answer."""
    asked = on(machine, "cat /proc/sys/kernel/random/boot_id", check=False)
    return asked.stdout if asked.returncode == 0 else None


def await_boot(machine: str) -> None:
    until(f"{machine} has booted", lambda: boot_id(machine), TIME_TO_BOOT_S)


def reboot(machine: str) -> None:
    """Returns once the machine is back, as a rollout's command must."""
    before = boot_id(machine)
    asked = on(machine, "systemctl reboot --check-inhibitors=yes", check=False)
    # The machine may go down before ssh has its answer.
    if asked.returncode not in (0, 255):
        raise LabError(f"{machine} will not reboot: {asked.stdout}")
    expect_a_boot(machine)
    until(f"{machine} has rebooted", lambda: boot_id(machine) not in (None, before), TIME_TO_BOOT_S)
    on(machine, "systemctl is-system-running --wait", check=False)
