"""Every address is a name in /etc/hosts, and the DNS server never answers. Nothing may wait for it, so nothing may ask it.

The test runs this file as a program, in network and mount namespaces of its own.
"""

import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from support.cluster import PATIENCE_S, SMALL, Cluster, baton
from support.store import edit_command, stop

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]
NAME = "node.baton.test"


def by_name(address):
    return address.replace("127.0.0.1", NAME)


def dial_by_name(command):
    """Controllers and hosts dial only names, and give each other only names."""
    dialled = {command[i + 1] for i, word in enumerate(command) if word in ("--store", "--controllers")}
    advertised = by_name(command[command.index("--listen") + 1])
    return [*(by_name(word) if word in dialled else word for word in command), "--advertise", advertised]


def use_names_everywhere():
    with Cluster("--controller-count", "2", "--hosts", "2", "--racks", "2") as cluster:
        for program in ("controller-0", "controller-1", "host-0", "host-1"):
            stop(cluster, program)
            edit_command(cluster, program, dial_by_name)
        cluster.run("up")
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        for controller, host in zip(cluster.controllers, ("host-1", "host-0")):
            baton("--controllers", by_name(controller), "--certs", cluster.operator, "migrate", "db", "--to", host)
            assert cluster.host_of("db") == host


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    files = {
        "hosts": f"127.0.0.1 localhost {NAME}",
        "resolv.conf": "nameserver 127.0.0.1",
        "nsswitch.conf": "hosts: files dns",
    }
    with tempfile.TemporaryDirectory() as scratch, socket.socket(type=socket.SOCK_DGRAM) as server:
        for name, text in files.items():
            Path(scratch, name).write_text(text + "\n")
            subprocess.run(["mount", "--bind", Path(scratch, name), Path("/etc", name)], check=True)
        server.bind(("127.0.0.1", 53))
        server.setblocking(False)
        use_names_everywhere()
        try:
            sys.exit(f"DNS was asked: {server.recv(512)}")
        except BlockingIOError:
            pass


def test_names_in_etc_hosts_need_no_dns_server():
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user may not make namespaces")
    settings = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([*UNSHARE, sys.executable, __file__], env=settings, check=True, timeout=5 * PATIENCE_S)


if __name__ == "__main__":
    main()
