"""What an operator does to a cluster while its VMs run, and what other users of a machine may not."""

import contextlib
import os
import ssl
import stat
from pathlib import Path

from support.certificates import dial
from support.cluster import SMALL, baton, eventually


def served_certificate(address, certificates, server_name):
    with dial(address, certificates, server_name, alpn=["h2"]) as connection:
        return connection.getpeercert(binary_form=True)


def test_replaced_certificates_are_served_without_restarting_anything(cluster):
    certs = cluster.dir / "certs"
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    before = cluster.lasting_processes()
    baton("certs", "--dir", certs, "--role", "host", "host-0", "host-1", "host-2")
    baton("certs", "--dir", certs, "--role", "controller", "controller-0")
    baton("certs", "--dir", certs, "--role", "operator", "local")

    for role, name, client in [("host", "host-1", "host-host-0"), ("controller", "controller-0", "operator-local")]:
        new = ssl.PEM_cert_to_DER_cert((certs / f"{role}-{name}/tls.crt").read_text())
        address = cluster.flag(name, "--listen")
        eventually(lambda: served_certificate(address, certs / client, f"baton-{role}") == new, f"{name}'s new one")
    assert cluster.lasting_processes() == before
    cluster.run("migrate", "web", "--to", "host-1")


def test_a_restarted_agent_adopts_its_vms_and_can_move_them(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL, "--devices", 2, "--dirty", "1MiB/s")
    cluster.run("vm", "write", "web", 1, 11)
    processes, epoch = cluster.vm_processes(), cluster.json("vm", "show", "web")["epoch"]
    run = int(cluster.json("host", "show", "host-0")["run"])

    cluster.restart("host-0")
    cluster.managed_write("host-0", "web", 2, 22)
    assert int(cluster.json("host", "show", "host-0")["run"]) > run
    assert (cluster.vm_processes(), cluster.json("vm", "show", "web")["epoch"]) == (processes, epoch)

    cluster.run("drain", "host-0")
    assert [cluster.run("vm", "read", "web", slot).stdout for slot in (1, 2)] == ["11\n", "22\n"]


def test_sockets_and_memory_are_private_even_under_a_careless_umask(start_cluster):
    careful = os.umask(0)
    try:
        cluster = start_cluster("--hosts", "1")
    finally:
        os.umask(careful)
    cluster.run("vm", "create", "web", *SMALL, "--devices", 1)

    sockets = [path for path in (cluster.dir / "host-0/run").rglob("*") if path.is_socket()]
    assert "guest.sock" in [path.name for path in sockets]
    for folder in {path.parent for path in sockets} | {cluster.dir / "host-0/data"}:
        assert stat.S_IMODE(folder.stat().st_mode) == 0o700, folder

    # Shared memory has no name in any file system, so only a process that was handed it can reach it.
    for pid in cluster.vm_processes():
        shared = [line.split()[5] for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if " rw-s " in line]
        assert shared and all(name.startswith(("/memfd:", "/dev/zero")) for name in shared)


def test_grpc_starts_no_pollers_of_its_own_in_a_controller(shared_cluster):
    """If a new gRPC stops calling src/control/server/grpc_callbacks.cc, only a large fleet would otherwise show it."""
    threads = Path(f"/proc/{shared_cluster.program('controller-0')['pid']}/task")
    names = set()
    for name in threads.glob("*/comm"):
        with contextlib.suppress(OSError):
            names.add(name.read_text().strip())
    assert "baton-callbacks" in names and "nexting_thread" not in names
