"""Building what a lab needs, and laying its folder out."""

import os
import shutil
from collections.abc import Collection, Sequence
from pathlib import Path

from . import REPOSITORY, RUN, LabError, image, namespaces, package
from .cluster import package_of
from .commands import each, run
from .debian import OWN_RELEASE
from .image import SYSTEMS
from .machines import HOSTS, SERVER, image_of


def require_means() -> None:
    if os.geteuid() != 0 or not os.path.exists("/dev/net/tun"):
        raise LabError("the lab needs root and /dev/net/tun")


def parse_systems(text: str) -> list[str]:
    """One name for all the hosts, or one for each, with commas between."""
    names = text.split(",")
    if len(names) not in (1, len(HOSTS)) or not set(names) <= SYSTEMS.keys():
        raise LabError(f"'{text}' is not one or {len(HOSTS)} of {', '.join(SYSTEMS)}, with commas between")
    return names * (len(HOSTS) // len(names))


def build(systems: Collection[str]) -> None:
    """Baton's packages, the small guest, the emulator and those systems' disks."""
    require_means()
    run(REPOSITORY / "scripts/install", "build", "qemu", "lab", timeout=None)
    for release in sorted({OWN_RELEASE} | {SYSTEMS[name].release for name in systems}):
        print(f"Building Baton's package for {release}", flush=True)
        package.build(release)
    run(REPOSITORY / "scripts/build-guest", timeout=None)
    print(f"Making the emulator, and disks of {', '.join(sorted(systems))}, unless they are there", flush=True)
    image.build_emulator()
    each(lambda name: image.build(name, package.path_for(SYSTEMS[name].release)), systems)


def lay_out(systems: Sequence[str]) -> None:
    """Empties the lab's folder, and puts in it each machine's image and package. The server has host-0's system."""
    if namespaces.first_process():
        raise LabError(f"the lab in {RUN} is up already; run scripts/lab down")
    # Only a lab's own folder is ever emptied.
    if RUN.exists() and any(RUN.iterdir()) and not (RUN / "is-a-lab").exists():
        raise LabError(f"{RUN} holds files that are not a lab's; set LAB_DIR to another folder")
    shutil.rmtree(RUN, ignore_errors=True)
    RUN.mkdir(parents=True)
    (RUN / "is-a-lab").touch()
    for host, name in zip(HOSTS, systems):
        shutil.copy(built_package(SYSTEMS[name].release), package_of(host))
        image_of(host).symlink_to(image.build(name, package_of(host)))
    image_of(SERVER).symlink_to(image_of(HOSTS[0]).resolve())
    run("dpkg", "-x", built_package(OWN_RELEASE), RUN / "package")


def built_package(release: str) -> Path:
    if not package.path_for(release).exists():
        raise LabError(f"Baton's package for {release} has not been built; run scripts/lab build")
    return package.path_for(release)


def down() -> None:
    """The logs and consoles stay."""
    namespaces.destroy()
    if (RUN / "is-a-lab").exists():
        for large in (*RUN.glob("*.qcow2"), *RUN.glob("*.deb"), RUN / "package", RUN / "store"):
            run("rm", "-rf", "--one-file-system", large)
