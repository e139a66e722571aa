"""Builds the package baton-core from a tree that has no simulation/, and uses what is inside."""

import os
import shutil
import subprocess

import pytest
import support.cluster
from support.cluster import REPOSITORY, Cluster
from support.real_guests import Guest, fill_with_images


def run(*command, cwd):
    done = subprocess.run(command, cwd=cwd, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0, done.stdout[-5000:]


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    tree, package = tmp_path_factory.mktemp("tree"), tmp_path_factory.mktemp("package")
    # The same relative paths, so that the compiler's cache has all but each main.cc.
    for name in ("cmake", "docs", "examples", "journal", "packaging", "proto", "src", "tools", "web", "workloads"):
        shutil.copytree(REPOSITORY / name, tree / name, ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("CHANGELOG.md", "CMakeLists.txt", "README.md"):
        shutil.copy(REPOSITORY / name, tree)
    run("cmake", "-B", "build", "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release", "-DBATON_SIMULATION=OFF", cwd=tree)
    run("cmake", "--build", "build", "-j", str(min(6, os.cpu_count())), cwd=tree)
    run("cpack", "--config", "build/CPackConfig.cmake", "-B", "build", cwd=tree)
    run("dpkg-deb", "--extract", *tree.glob("build/baton-core_*.deb"), package, cwd=tree)
    shutil.rmtree(tree)
    return package / "usr/bin"


def test_it_has_no_program_of_the_simulation(programs):
    names = {
        "baton",
        "baton-beat",
        "baton-controller",
        "baton-disk",
        "baton-host",
        "baton-power",
        "baton-qemu",
        "baton-store",
        "baton-zone",
    }
    assert {program.name for program in programs.iterdir()} == names


def test_it_drains_a_real_guest_and_refuses_what_is_simulated(programs, tmp_path, monkeypatch):
    images = fill_with_images(tmp_path)
    monkeypatch.setattr(support.cluster, "PROGRAMS", programs)
    with Cluster("--images", images, "--hosts", 2) as cluster:
        assert cluster.json("host", "show", "host-0")["spec"]["backends"] == ["qemu"]
        for flags in ((), ("--kernel", "kernel", "--devices", 1)):
            assert "built without simulated" in cluster.run("vm", "create", "pretend", *flags, status=2).stderr

        guest = Guest(cluster, "web")
        boot = guest.stat().boot
        cluster.run("drain", "host-0", "--pause-budget", "20s", "--deadline", "10m")
        assert (cluster.host_of("web"), guest.stat().boot) == ("host-1", boot)
