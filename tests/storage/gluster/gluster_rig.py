"""A cluster whose hosts each have their own GlusterFS mount, and the faults of its server. Use it under with-gluster."""

import contextlib
import os
import signal
import subprocess
import uuid
from pathlib import Path

from rig.cluster import has_ended, wait
from rig.lost_records import Fleet

TOP = Path.cwd()
MOUNTS = sorted(TOP.glob("host-?"))
PATIENCE_S = 90


def server_pid():
    [file] = Path("/run/gluster/vols/vms").glob("*.pid")
    return int(file.read_text())


def answers(mount):
    with contextlib.suppress(OSError):
        (mount / f".probe-{uuid.uuid4()}").touch()
        return True


def await_mounts():
    assert wait(lambda: all(map(answers, MOUNTS)), PATIENCE_S), "the mounts did not come back"


@contextlib.contextmanager
def server_down():
    pid = server_pid()
    os.kill(pid, signal.SIGKILL)
    assert wait(lambda: has_ended(pid), PATIENCE_S)
    yield
    start = "nsenter --net=/run/netns/server gluster --mode=script volume start vms force"
    subprocess.run(start.split(), check=True, stdout=subprocess.DEVNULL)
    await_mounts()


@contextlib.contextmanager
def server_hung():
    pid = server_pid()
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
    await_mounts()


@contextlib.contextmanager
def cut_off(*machines):
    for machine in machines:
        subprocess.run(["ip", "link", "set", f"to-{machine}", "nomaster"], check=True)
    yield
    for machine in machines:
        subprocess.run(["ip", "link", "set", f"to-{machine}", "master", "switch"], check=True)
    await_mounts()


class FleetOnGluster(Fleet):
    """A host that is added later gets its own mount too, since the mount has the host's name."""

    def __enter__(self):
        assert MOUNTS and all(mount.is_mount() for mount in MOUNTS), "run this under with-gluster"
        super().__enter__()
        self.run("storage", "create", MOUNTS[0], "--cluster-id", self.state()["id"])
        for host in self.hosts():
            self.stop(host)
            self.set_flag(host, "--storage-dir", str(TOP / host))
        self.run("up", timeout=120)
        assert wait(self.is_on_gluster, PATIENCE_S), "a host's record still names the storage that it began with"
        return self

    def is_on_gluster(self):
        recorded = {self.json("host", "show", host).get("storage", {}).get("id") for host in self.hosts()}
        id_file = MOUNTS[0] / "storage-id"
        return id_file.exists() and recorded == {id_file.read_text().strip()}
