"""A libvirt daemon with folders of its own, and the domain that virt-install defines there."""

import os
import subprocess
from pathlib import Path

from lab.commands import run, until

NAME = "db"
ADDRESS = "192.0.2.2"
MAC = "52:54:00:12:34:56"
# It names the NIC as Linux does, so the guest has its address only if the NIC keeps its place on the PCI bus.
SEED = {
    "meta-data": f"instance-id: {NAME}-1\nlocal-hostname: {NAME}\n",
    "user-data": "#cloud-config\nlocale: false\n",
    "network-config": f"version: 2\nethernets:\n  enp1s0:\n    addresses: [{ADDRESS}/24]\n",
}
QEMU_SETTINGS = """user = "root"
group = "root"
security_driver = "none"
namespaces = []
stdio_handler = "file"
max_core = 0
"""


def virsh(*words: object, check: bool = True) -> str:
    return run("virsh", "--quiet", *words, check=check).stdout.strip()


def start_daemon(folder: Path) -> None:
    """The caller must have mounts of its own."""
    for private in ("/run", "/etc/libvirt", "/var/lib/libvirt", "/var/cache/libvirt", "/var/log/libvirt"):
        run("mount", "--mkdir", "-t", "tmpfs", "private", private)
    # libvirt would otherwise leave control groups behind on this machine.
    run("umount", "--lazy", "/sys/fs/cgroup")
    (folder / "hosts").write_text(f"127.0.0.1 localhost {os.uname().nodename}\n")
    run("mount", "--bind", folder / "hosts", "/etc/hosts")
    Path("/etc/libvirt/libvirtd.conf").write_text('auth_unix_rw = "none"\n')
    Path("/etc/libvirt/qemu.conf").write_text(QEMU_SETTINGS)
    os.environ["LIBVIRT_DEFAULT_URI"] = "qemu:///system"
    with open(folder / "libvirtd.log", "wb") as log:
        subprocess.Popen(["libvirtd"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    until("libvirt answers", lambda: "<capabilities>" in virsh("capabilities", check=False), 120)


def install(base: Path, folder: Path) -> None:
    """Defines the domain and starts it. It has an overlay of `base`, a SCSI disk and a seed, all in `folder`."""
    (folder / "seed").mkdir(parents=True)
    for name, text in SEED.items():
        (folder / "seed" / name).write_text(text)
    run("xorriso", "-as", "mkisofs", "-quiet", "-V", "cidata", "-J", "-r", "-o", folder / "seed.iso", folder / "seed")
    run("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", base, folder / "root.qcow2")
    run("qemu-img", "create", "-f", "raw", folder / "data.img", "64M")
    words = f"""--name {NAME} --memory 1024 --vcpus 2 --virt-type qemu --cpu Nehalem --osinfo debian11 --boot uefi
        --controller scsi,model=virtio-scsi --network bridge=br0,mac={MAC},driver.queues=2 --tpm none
        --graphics none --import --noautoconsole""".split()
    disks = (
        "root.qcow2,format=qcow2,serial=root-1",
        "data.img,format=raw,bus=scsi,serial=data-1",
        "seed.iso,readonly=on",
    )
    run("virt-install", *words, *(f"--disk={folder}/{disk}" for disk in disks))


def shut_down() -> None:
    virsh("shutdown", NAME)
    until("the domain is off", lambda: virsh("domstate", NAME) == "shut off", 300)
