"""What the scripts about real guests share: images, a quiet cluster, and the exit status."""

import contextlib
import io
import socket
import sys
import tempfile
import time
from pathlib import Path

from support.cluster import Cluster
from support.real_guests import fill_with_images, obstacle

CONTROL = "--control" in sys.argv
PATIENT = ("--pause-budget", "20s", "--deadline", "2m")


@contextlib.contextmanager
def images():
    """A folder with the small real guest's kernel and RAM disk."""
    assert not obstacle(), obstacle()
    with tempfile.TemporaryDirectory(prefix="baton-images-") as folder:
        yield fill_with_images(folder)


@contextlib.contextmanager
def cluster_with_images(*flags):
    """Yields a cluster and its folder of images, which holds the small guest's kernel and initrd."""
    with images() as folder:
        cluster = Cluster("--images", folder, *flags).__enter__()
        try:
            yield cluster, Path(folder)
        finally:
            with contextlib.redirect_stdout(sys.stdout if "--logs" in sys.argv else io.StringIO()):
                cluster.__exit__()


@contextlib.contextmanager
def held(cluster, vm, host, phase, *settings):
    """Begins to move a VM to host-1, and yields the migration while that host's agent stands at the phase."""
    points = cluster.dir / "points"
    points.mkdir()
    cluster.restart(host, "--test-points", str(points))
    cluster.await_state("vm", vm, "RUNNING")
    (points / f"{host}-{phase}").touch()
    with socket.create_server(str(points / "runner.sock"), family=socket.AF_UNIX) as runner:
        runner.settimeout(60)
        migration = cluster.json("migrate", vm, "--to", "host-1", "--no-wait", *(settings or PATIENT))["name"]
        with runner.accept()[0]:
            yield migration


def longest_silence(line, seconds):
    """Until the source's console closes."""
    times = [time.monotonic()]
    with contextlib.suppress(ConnectionResetError):
        while times[-1] < times[0] + seconds and line.recv(65536):
            times.append(time.monotonic())
    return max(later - earlier for earlier, later in zip(times, [*times[1:], time.monotonic()]))


def qemus_of(cluster, host):
    return [pid for pid, command in cluster.processes(host).items() if command[0].endswith("qemu-system-x86_64")]


def controllers_of(cluster):
    return sorted(folder.name for folder in cluster.dir.glob("controller-*"))
