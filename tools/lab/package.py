"""Baton's package, built from this tree as docs/install.md says. That for another release is built in a chroot."""

import os
import shutil
from pathlib import Path

from . import CACHE, REPOSITORY
from .commands import run
from .debian import OWN_RELEASE, bootstrap, building

RECIPE = "scripts/build && scripts/install package && cpack --config build/CPackConfig.cmake -B build/lab-package"
# The chroot sees this tree, read-only, with a folder of its own as build/.
ENTER = """root=$1 tree=$2; shift 2
mkdir -p "$root/baton" "$root/build"
mount --bind "$tree" "$root/baton"; mount -o remount,bind,ro "$root/baton"; mount --bind "$root/build" "$root/baton/build"
mount -t proc proc "$root/proc"; mount --rbind /dev "$root/dev"
exec chroot "$root" env -i -C /baton PATH=/usr/sbin:/usr/bin HOME=/root "$@"
"""


def build_in_chroot(release: str) -> Path:
    """Returns its build/, which is kept, so that the next build is quick."""
    root = CACHE / f"builder-{release}"
    if not (root / "ready").exists():
        bootstrap(release, root, "--variant=minbase")
        (root / "ready").touch()
    (REPOSITORY / "build").mkdir(exist_ok=True)
    jobs = [f"{name}={value}" for name, value in os.environ.items() if name == "CMAKE_BUILD_PARALLEL_LEVEL"]
    unshare = ("unshare", "--mount", "--pid", "--fork", "--kill-child")
    run(*unshare, "sh", "-ec", ENTER, "sh", root, REPOSITORY, *jobs, "sh", "-c", RECIPE, timeout=None)
    return root / "build"


def path_for(release: str) -> Path:
    return CACHE / f"baton-{release}.deb"


def build(release: str) -> Path:
    with building(path_for(release)):
        if release == OWN_RELEASE:
            run("env", "-C", REPOSITORY, "sh", "-c", RECIPE, timeout=None)
            folder = REPOSITORY / "build/lab-package"
        else:
            folder = build_in_chroot(release) / "lab-package"
        shutil.move(max(folder.glob("*.deb"), key=os.path.getmtime), path_for(release))
        shutil.rmtree(folder)
    return path_for(release)
