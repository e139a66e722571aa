"""What the scripts about storages share: a quiet cluster, mounts, and a restore that follows the runbook."""

import contextlib
import io
import json
import shutil
import signal
import subprocess
import sys

from rig.cluster import wait
from support.cluster import Cluster, baton
from support.real_guests import fill_with_images

CONTROL = "--control" in sys.argv
HOSTS = ("host-0", "host-1", "host-2")


@contextlib.contextmanager
def quiet_cluster(*flags):
    cluster = Cluster(*flags).__enter__()
    try:
        yield cluster
    finally:
        with contextlib.redirect_stdout(sys.stdout if "--logs" in sys.argv else io.StringIO()):
            cluster.__exit__()


def say(cluster, *arguments):
    done = cluster.run(*arguments, status=None)
    print(
        f"$ baton {' '.join(map(str, arguments))}   -> exit {done.returncode}\n{(done.stdout + done.stderr).rstrip()}"
    )
    return done


def shown(cluster, kind, name):
    return json.loads(cluster.run("--json", kind, "show", name, status=None).stdout or "{}")


def storage_of(cluster, host):
    """What its present run has reported, once the controllers have judged that."""

    def look():
        storage = shown(cluster, "host", host).get("storage", {})
        return storage.get("id") and not storage.get("unconfirmed") and storage

    assert (storage := wait(look, 60)), f"{host} never said which storage it has"
    return storage


def restart_agent(cluster, host, storage_dir=None):
    """As `systemctl restart` would, and leaves the other programs as they are."""
    before = shown(cluster, "host", host)["run"]
    if cluster.program(host)["pid"] in cluster.processes(host):
        cluster.kill(host, signal.SIGTERM)
    if storage_dir:
        cluster.set_flag(host, "--storage-dir", str(storage_dir))
    cluster.start_only(host)
    assert wait(lambda: shown(cluster, "host", host).get("run", before) != before, 60), f"{host} did not come back"
    return storage_of(cluster, host)


def own_images(cluster, images):
    """Makes `images` a folder of the storage, as on a real host, and not a link out of it."""
    link = cluster.dir / "storage/images"
    link.unlink()
    copy(images, link)
    return link


def copy(source, target):
    # A draft may go while it is copied.
    subprocess.run(["cp", "-a", source, target], stderr=subprocess.DEVNULL)


def create_storage(cluster, folder, *flags):
    folder.mkdir(exist_ok=True)
    baton("storage", "create", folder, "--cluster-id", cluster.flag("controller-0", "--cluster-id"), *flags)


def second_storage(cluster, folder):
    create_storage(cluster, folder)
    (folder / "images").mkdir()
    fill_with_images(folder / "images")
    return folder


def lose_store_and_restore(cluster, backup):
    """Every disk of the store is lost, an empty store is made, and the backup is restored into it."""
    members = sorted(folder.name for folder in cluster.dir.glob("store-*"))
    for member in members:
        cluster.crash(member)
    for member in members:
        shutil.rmtree(cluster.flag(member, "--data-dir"))
    create = [*cluster.program(members[0])["command"], "--create", "--store-only"]
    subprocess.run(create, check=True, capture_output=True, cwd=cluster.dir / members[0])
    cluster.start_only(*members)
    cluster.run("cluster", "restore", backup, "--timeout", "60s")
