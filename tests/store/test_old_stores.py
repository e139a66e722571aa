"""Disks and backups that earlier versions wrote open whole. old_stores/README.md says how they were made."""

import fcntl
import json
import shutil
import signal
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest

from reproductions.rig.cluster import unpb
from support.cluster import baton, eventually

# Their values are rewritten as they are first opened.
REWRITTEN = ("0e7fac4", "dec5fe2")
ARCHIVES = [
    Path(__file__).parent / f"old_stores/{commit}.tar.xz" for commit in (*REWRITTEN, "0ce8a3db", "76e21036", "7f6ed569")
]
MEMBERS = ("store-0", "store-1", "store-2")
HOSTS = ("host-0", "host-1", "host-2", "host-3")
# What the hosts' absence does not change.
LASTING = {
    "vm": ("name", "host"),
    "host": ("cordons",),
    "drain": ("name", "hosts"),
    "migration": ("name", "vm", "source"),
    "revocation": ("name", "reason", "revoked_by", "revoked_at"),
}
# These are about one store and the programs that run on it, and are in no restored store.
OF_ONE_STORE = (b"state/cluster", b"timeline", b"state/member/", b"state/unrecorded/")


def records_in(backup):
    data, records = backup.read_bytes(), {}
    while data:
        width = next(i for i, byte in enumerate(data, 1) if byte < 128)
        end = width + unpb(b"\x08" + data[:width])[1]
        item, data = unpb(data[width:end]), data[end:]
        if 1 in item and not item[1].startswith(OF_ONE_STORE):
            records[item[1]] = item.get(2, b"")
    return records


def without_new_fields(shown, then):
    if isinstance(then, list):
        return [without_new_fields(*pair) for pair in zip(shown, then, strict=True)]
    if isinstance(then, dict):
        return {field: without_new_fields(shown[field], value) for field, value in then.items()}
    return shown


def mount_disks(cluster, old, _):
    for member in MEMBERS:
        shutil.move(old / member / "data", cluster.dir / member / "data")
    cluster.start_only(*MEMBERS)


def restore_backup(cluster, old, cluster_id):
    subprocess.run(
        [*cluster.program("store-0")["command"], "--create", "--store-only", "--cluster-id", cluster_id], check=True
    )
    cluster.start_only(*MEMBERS)
    cluster.run("cluster", "restore", old / "backup", "--timeout", "2m")


def runs(cluster, vm):
    """If not, it is recovered. Hosts with empty disks cannot show that it runs nowhere else, so that takes an operator."""
    if any(cluster.ask_guest(host, vm, "read 1") for host in HOSTS):
        return True
    cluster.run("vm", "recover", vm, status=None)
    return False


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.partition(".")[0])
def archive(request):
    """One test at a time has it, since a machine runs only one agent for each host of a cluster."""
    with open(Path(tempfile.gettempdir(), f"baton-{request.param.name}.lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield request.param


@pytest.mark.parametrize("put_in_place", [mount_disks, restore_backup])
def test_every_record_and_every_confirmed_write_is_there(archive, start_cluster, tmp_path, put_in_place):
    with tarfile.open(archive) as files:
        files.extractall(tmp_path)
    notes = json.loads((tmp_path / "notes.json").read_text())
    cluster = start_cluster("--hosts", len(HOSTS), "--store-members", len(MEMBERS))
    for name in (*HOSTS, "controller-0", *MEMBERS):
        cluster.crash(name)
        for folder in ("data", "run"):
            shutil.rmtree(cluster.dir / name / folder, ignore_errors=True)
    cluster.rename(notes["id"])
    # The storage is an empty one that replaces theirs, so it gets that one's id.
    if storage := notes["shown"]["vm"][0].get("storage"):
        (cluster.dir / "storage/storage-id").write_text(f"{storage}\n")
    put_in_place(cluster, tmp_path, notes["id"])

    if put_in_place is mount_disks and archive.name.startswith(REWRITTEN):
        logs = lambda: "".join((cluster.dir / member / "log").read_text() for member in MEMBERS)
        eventually(lambda: logs().count("every value has a checksum") > 1, "the rewrite")
    cluster.run("cluster", "backup", tmp_path / "again", "--timeout", "2m")
    assert records_in(tmp_path / "again") == records_in(tmp_path / "backup")

    # Each member checks its whole database as it starts.
    for member in MEMBERS:
        cluster.kill(member, signal.SIGTERM)
    cluster.start_only(*MEMBERS, "controller-0")
    for kind, fields in LASTING.items():
        then = [{field: item[field] for field in fields} for item in notes["shown"][kind]]
        assert without_new_fields(cluster.json(kind, "list", "--timeout", "2m"), then) == then != []
    baton("certs", "--dir", cluster.dir / "certs", "--role", "operator", "thief")
    cluster.run("host", "list", "--certs", cluster.dir / "certs/operator-thief", status=6)

    # The hosts have empty disks, so each guest is rebuilt from its journal alone.
    cluster.start_only(*HOSTS)
    for vm, slots in notes["writes"].items():
        eventually(lambda: runs(cluster, vm), f"{vm} to run")
        assert {slot: cluster.read(vm, slot) for slot in slots} == slots
        cluster.run("vm", "write", vm, 5, 55, "--timeout", "2m")
    assert not any("damaged" in log.read_text() for log in cluster.dir.glob("*/log"))
