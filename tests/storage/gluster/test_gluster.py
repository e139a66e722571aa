"""Claims on a real network filesystem, with each host on a mount of its own."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import PROGRAMS, REPOSITORY, environment
from support.real_guests import obstacle

HERE = Path(__file__).parent
REPRODUCTIONS = HERE.parents[1] / "reproductions"
# As docs/install.md gives them.
UNCACHED_VOLUME = " ".join(
    f"performance.{cache}=off" for cache in ("quick-read", "write-behind", "open-behind", "stat-prefetch")
)
UNCACHED_MOUNT = "--attribute-timeout=0 --entry-timeout=0 --direct-io-mode=enable"

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK) or not shutil.which("glusterd"),
    reason="needs root, /dev/fuse and glusterfs-server",
)


@pytest.fixture
def with_gluster(tmp_path):
    def run(*command, volume=UNCACHED_VOLUME, mount=UNCACHED_MOUNT):
        settings = environment(
            PATH=f"{PROGRAMS.resolve()}:{os.environ['PATH']}",
            PYTHONPATH=f"{REPRODUCTIONS}:{REPOSITORY / 'tools'}",
            VOLUME_OPTIONS=volume,
            CLIENT_FLAGS=mount,
        )
        top = tmp_path / "gluster"
        subprocess.run([HERE / "with-gluster", top, *command], env=settings, check=True, timeout=600)
        return top

    return run


@pytest.mark.parametrize(
    "script",
    [
        "removed-voters-come-back",
        "taken-over-host-sends-a-vm-that-has-left",
        "rebooted-host-starts-a-claimed-vm",
        "rejoined-host-falls-silent-and-hides-a-vm",
        "unknown-host-loses-both-directories",
        "renewal-revives-a-corrected-choice",
    ],
)
def test_no_vm_runs_twice_while_the_server_restarts_hangs_and_is_cut_off(with_gluster, script):
    with_gluster(
        sys.executable,
        HERE / "double_run.py",
        REPRODUCTIONS / f"double_runs/{script}.py",
        volume=f"{UNCACHED_VOLUME} network.ping-timeout=3",
    )


@pytest.mark.parametrize(
    "case",
    [
        "a_pause_does_not_begin",
        "a_pause_ends_on_the_destination",
        "a_pause_is_undone",
        "a_failed_handover_waits",
        "an_agent_stops_and_starts",
    ],
)
def test_while_the_server_hangs(with_gluster, case):
    # With no timeout, a call hangs for as long as the server does.
    with_gluster(sys.executable, HERE / "hung_server.py", case, volume=f"{UNCACHED_VOLUME} network.ping-timeout=0")


def test_a_real_guests_disk_is_the_same_file_on_every_mount(with_gluster):
    if obstacle():
        pytest.skip(obstacle())
    with_gluster(sys.executable, HERE / "moving_guest.py")


CHECK_FROM_TWO_HOSTS = """
baton --json storage check host-0 2>&1 >first | { read -r _; read -r words; baton --json storage check host-1 --join "${words##* }" >second; echo $? >status; cat; }
"""


@pytest.mark.parametrize(
    "caches, finding",
    [
        pytest.param({}, None, id="caches off"),
        pytest.param({"volume": "", "mount": ""}, "stale_contents", id="default caches"),
        pytest.param({"mount": f"{UNCACHED_MOUNT} --negative-timeout=1"}, "stale_names", id="absence is cached"),
    ],
)
def test_the_check_of_mounts_finds_a_cache(with_gluster, caches, finding):
    top = with_gluster("bash", "-c", CHECK_FROM_TWO_HOSTS, **caches)
    assert int((top / "status").read_text()) == (1 if finding else 0)
    for host in ("first", "second"):
        found = json.loads((top / host).read_text())
        print(found)
        assert found["ok"] == (not finding) and found["created_twice"] == 0
        assert not finding or found[finding] > 0
    assert not list((top / "brick").glob(".check-*"))
