"""baton-store reads etcd's files itself, and so runs no release but those that it knows."""

import subprocess

import pytest

from support.cluster import PROGRAMS


@pytest.mark.parametrize("version", ["3.3.25", "3.6.4", "3.40.0"])
def test_another_release_is_refused_by_name_before_the_disk_is_touched(tmp_path, version):
    etcd = tmp_path / "etcd"
    etcd.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Go OS/Arch: linux/amd64'\n")
    etcd.chmod(0o755)
    flags = [
        "--name",
        "s",
        "--members",
        "s=127.0.0.1:1:2",
        "--data-dir",
        tmp_path / "data",
        "--insecure",
        "--etcd",
        etcd,
    ]
    done = subprocess.run([PROGRAMS / "baton-store", *flags], capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and f"is etcd {version}, and baton-store needs 3.4 or 3.5" in done.stderr
    assert not (tmp_path / "data").exists()
