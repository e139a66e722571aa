"""What dpkg does to /etc/baton. Each package has one release's settings and scripts, and a stand-in for the programs.
It is installed in a temporary root, so the machine's own packages and services are not touched."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from support.cluster import REPOSITORY
from support.releases import LAST_RELEASE, NEWEST_RELEASE

SERVICES = ("host", "controller", "store")
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def write(path, text, mode=0o755):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(mode)


def packaged(commit, name):
    """That file of packaging/, as it is now if there is no commit."""
    if commit is None:
        return (REPOSITORY / "packaging" / name).read_text()
    shown = subprocess.run(["git", "show", f"{commit}:packaging/{name}"], cwd=REPOSITORY, capture_output=True)
    if shown.returncode != 0:
        pytest.skip(f"needs a clone that has the commit {commit}")
    return shown.stdout.decode()


class Machine:
    def __init__(self, top):
        self.top, self.root, self.version = top, top / "root", 0
        self.settings = self.root / "etc/baton/host.toml"
        for name in ("systemd-sysusers", "systemctl", "modprobe"):
            write(top / "stubs" / name, "#!/bin/sh\n")
        write(self.root / "var/lib/dpkg/status", "", 0o644)

    def dpkg(self, *words):
        # With Debian's defaults, whatever this machine prefers.
        flags = [f"--root={self.root}", f"--log={self.top}/log", "--refuse-confold,confdef,confnew"]
        path = f"{self.top}/stubs:/usr/sbin:/usr/bin:/sbin:/bin"
        command = ["dpkg", *flags, "--force-script-chrootless", *words]
        subprocess.run(command, env=os.environ | {"PATH": path}, stdin=subprocess.DEVNULL, check=True)

    def install(self, commit=None, name="baton", added_to_examples=""):
        self.version += 1
        tree = self.top / f"package-{self.version}"
        fields = f"Package: {name}\nVersion: {self.version}\nArchitecture: all\nMaintainer: nobody\nDescription: test\n"
        write(tree / "DEBIAN/control", fields, 0o644)
        write(tree / "usr/bin/baton", "")
        recipe = packaged(commit, "CMakeLists.txt")
        for script in re.search(r"CONTROL_EXTRA ([a-z ]+)\)", recipe)[1].split():
            write(tree / "DEBIAN" / script, packaged(commit, script))
        folder = Path(os.path.normpath(tree / "usr" / re.search(r"\.toml DESTINATION (\S+)", recipe)[1]))
        for service in SERVICES:
            write(folder / f"{service}.toml", packaged(commit, f"{service}.toml") + added_to_examples, 0o644)
        subprocess.run(["dpkg-deb", "--build", tree, f"{tree}.deb"], check=True)
        self.dpkg("--install", f"{tree}.deb")


@pytest.fixture
def machine(tmp_path):
    return Machine(tmp_path)


@pytest.mark.parametrize("release", [LAST_RELEASE, NEWEST_RELEASE, None])
def test_an_upgrade_to_other_examples_asks_nothing_and_keeps_the_settings(machine, release):
    machine.install(release)
    machine.settings.write_text('name = "host-17"\n')
    machine.install(added_to_examples="# A new setting.\n")
    assert machine.settings.read_text() == 'name = "host-17"\n'
    assert {path.stem for path in machine.settings.parent.iterdir()} == set(SERVICES)


def test_the_first_installation_gives_the_examples_and_only_a_purge_takes_them(machine):
    machine.install()
    machine.dpkg("--remove", "baton")
    for service in SERVICES:
        assert machine.settings.with_stem(service).read_text() == packaged(None, f"{service}.toml")
    machine.dpkg("--purge", "baton")
    assert not list(machine.root.glob("etc/baton/*"))


def test_the_other_package_takes_the_settings_over(machine):
    machine.install()
    machine.settings.write_text('name = "host-17"\n')
    machine.dpkg("--remove", "baton")
    machine.install(name="baton-core")
    machine.dpkg("--purge", "baton")
    assert machine.settings.read_text() == 'name = "host-17"\n'
