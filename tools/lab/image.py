"""The emulator, and the disks from which the lab's machines start. A disk has the libraries that Baton's package needs,
but not the package, so it outlasts a commit."""

import dataclasses
import hashlib
import re
import shlex
import shutil
from pathlib import Path

from . import CACHE, HERE
from .commands import run
from .debian import bootstrap, building, remove


@dataclasses.dataclass(frozen=True)
class System:
    release: str
    # Those of KERNEL and QEMU that come from the release's backports.
    backports: tuple[str, ...]
    # Its driver needs Linux 7.3.
    has_accelerator: bool


KERNEL = ("linux-image-amd64",)
QEMU = ("qemu-system-x86", "qemu-utils")
SYSTEMS = {
    "debian-12": System("bookworm", backports=QEMU, has_accelerator=False),
    "debian-13": System("trixie", backports=KERNEL, has_accelerator=True),
    "debian-13-qemu-11": System("trixie", backports=KERNEL + QEMU, has_accelerator=True),
}
PACKAGES = """systemd-sysv udev dbus polkitd sudo kmod procps iproute2 iputils-ping nftables openssh-server python3 strace
nfs-common nfs-kernel-server initramfs-tools zstd openvswitch-switch""".split()

EMULATOR = CACHE / "emulator/run"
RUN_EMULATOR = """#!/bin/sh
usr=$(dirname "$0")/usr
libraries=$usr/lib/x86_64-linux-gnu
export QEMU_MODULE_DIR="$libraries/qemu"
exec "$libraries/ld-linux-x86-64.so.2" --library-path "$libraries" "$usr/bin/qemu-system-x86_64" \\
  -L "$usr/share/qemu" -L "$usr/share/seabios" "$@"
"""

INSTALL = "apt-get install -qq -y --no-install-recommends"
# Without virtio_net, Debian 13's waits three minutes for the NIC that the kernel's command line names.
SMALL_INITRD = """echo MODULES=list >/etc/initramfs-tools/conf.d/lab
printf '%s\\n' virtio_pci virtio_blk virtio_net ext4 crc32c_generic >>/etc/initramfs-tools/modules"""
# It is only built here. The emulated machine loads it as it boots.
BUILD_ACCELERATOR = f"""{INSTALL} -t trixie-backports linux-headers-amd64; {INSTALL} make gcc
kernel=$(ls /usr/lib/modules)
make -s -C /opt/accelerator KERNEL="$kernel"
install -D -m 644 -t "/usr/lib/modules/$kernel/extra" /opt/accelerator/accel.ko; depmod "$kernel"
printf '%s\\n' vfio_iommu_type1 accel >/etc/modules-load.d/accel.conf
apt-get purge -qq -y --autoremove 'linux-headers-*' make gcc"""
CONFIGURE = """echo '/dev/vda / ext4 defaults 0 0' >/etc/fstab
systemctl disable nfs-server openvswitch-switch; systemctl enable systemd-networkd
systemctl mask apt-daily.timer apt-daily-upgrade.timer e2scrub_all.timer fstrim.timer
# A login session costs an emulated machine seconds.
printf 'UsePAM no\\nUseDNS no\\n' >/etc/ssh/sshd_config.d/lab.conf; usermod -p '*' root"""


def build_emulator() -> None:
    """Unpacks QEMU 11.1. Under 10.0, a host that runs KVM guests resets by itself now and then."""
    with building(EMULATOR.parent):
        if EMULATOR.exists():
            return
        newest = '--aptopt=APT::Default-Release "trixie-backports"'
        bootstrap("trixie", EMULATOR.parent, "--variant=extract", "--include=qemu-system-x86", newest)
        EMULATOR.write_text(RUN_EMULATOR)
        EMULATOR.chmod(0o755)


def in_chroot(script: str) -> str:
    return f'--customize-hook=chroot "$1" sh -ec {shlex.quote(script)}'


def make_tree(system: System, libraries: str, tree: Path) -> None:
    stable = [name for name in KERNEL + QEMU if name not in system.backports]
    hooks = [
        in_chroot(SMALL_INITRD),
        in_chroot(f"{INSTALL} {' '.join(stable)}"),
        in_chroot(f"{INSTALL} -t {system.release}-backports {' '.join(system.backports)}"),
        in_chroot(f"apt-get satisfy -qq -y {shlex.quote(libraries)}"),
    ]
    if system.has_accelerator:
        hooks += [
            f"--customize-hook=copy-in {shlex.quote(str(HERE / 'accelerator'))} /opt",
            in_chroot(BUILD_ACCELERATOR),
        ]
    unwanted = [f"--dpkgopt=path-exclude=/usr/share/{folder}/*" for folder in ("man", "locale")]
    included = f"--include={','.join(PACKAGES)}"
    bootstrap(system.release, tree, "--variant=apt", included, *unwanted, *hooks, in_chroot(CONFIGURE))


def make_disk(tree: Path, folder: Path) -> None:
    run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", "lab", "-f", folder / "key")
    run("install", "-D", "-m", "600", folder / "key.pub", tree / "root/.ssh/authorized_keys")
    # Each machine makes its own. And the lab has no route out, so nothing may try one.
    (tree / "etc/machine-id").write_text("")
    for name in ("etc/hostname", "etc/resolv.conf", "etc/apt/sources.list"):
        (tree / name).unlink(missing_ok=True)
    [kernel], [initrd] = tree.glob("boot/vmlinuz-*"), tree.glob("boot/initrd.img-*")
    shutil.copy(kernel, folder / "kernel")
    shutil.copy(initrd, folder / "initrd")
    run("mke2fs", "-q", "-t", "ext4", "-E", "lazy_itable_init=0", "-d", tree, folder / "root.new", "6G", timeout=None)
    (folder / "root.new").rename(folder / "root.raw")


def build(name: str, package: Path) -> Path:
    """Returns a folder with root.raw, kernel, initrd and key. It is made anew, in place of the last, only if this file,
    the accelerator or the names of the package's libraries have changed."""
    libraries = re.sub(r" \(.*?\)", "", run("dpkg-deb", "--field", package, "Depends").stdout.strip())
    sources = [Path(__file__), *sorted((HERE / "accelerator").iterdir() if SYSTEMS[name].has_accelerator else [])]
    recipe = hashlib.sha256(libraries.encode() + b"".join(map(Path.read_bytes, sources))).hexdigest()[:12]
    folder = CACHE / name / recipe
    with building(folder.parent):
        if not (folder / "root.raw").exists():
            remove(folder.parent)
            make_tree(SYSTEMS[name], libraries, folder / "tree")
            make_disk(folder / "tree", folder)
            remove(folder / "tree")
    return folder
