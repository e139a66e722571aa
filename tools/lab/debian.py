"""Trees of Debian's packages, from the mirror that this machine's apt uses. Nothing is installed on this machine."""

import contextlib
import fcntl
import platform
from collections.abc import Iterator
from pathlib import Path

from . import LabError
from .commands import run

OWN_RELEASE = platform.freedesktop_os_release().get("VERSION_CODENAME", "")
# These say how the mirror is reached.
APT_SETTINGS = ("Acquire::http", "Acquire::https", "Acquire::Check-Valid-Until", "Acquire::Check-Date")


def mirror() -> str:
    found = run("apt-get", "indextargets", "--format", "$(REPO_URI)", "Label: Debian", f"Codename: {OWN_RELEASE}")
    if not found.stdout.split():
        raise LabError("none of apt's sources is Debian's own; add one, and run apt-get update")
    return found.stdout.split()[0]


def bootstrap(release: str, tree: Path, *flags: str) -> None:
    """Makes `tree` anew by mmdebstrap, with the release and its backports as sources."""
    remove(tree)
    tree.mkdir(parents=True)
    settings = [
        f"--aptopt={line}" for line in run("apt-config", "dump", "--no-empty", *APT_SETTINGS).stdout.splitlines()
    ]
    sources = [f"deb {mirror()} {suite} main" for suite in (release, f"{release}-backports")]
    run("unshare", "--mount", "mmdebstrap", *settings, *flags, release, tree, *sources, timeout=None)


def remove(tree: Path) -> None:
    run("rm", "-rf", "--one-file-system", tree)


@contextlib.contextmanager
def building(product: Path) -> Iterator[None]:
    """Keeps other labs from making the same thing meanwhile."""
    product.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{product}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
