"""A shell in the small real guest, and a client on its bridge."""

import contextlib
import re
import socket
import subprocess
import uuid


def shell(guest, command, within_s=60):
    """Runs a command on the guest's console, and returns its output. The guest's shell must have started."""
    tag = uuid.uuid4().hex[:6]
    folder = guest.cluster.dir / guest.shown()["host"] / "run" / guest.name
    with socket.socket(socket.AF_UNIX) as console, contextlib.chdir(folder):
        console.settimeout(within_s)
        console.connect("console.sock")
        console.sendall(f"\necho {tag}''A; {command}; echo {tag}''Z\n".encode())
        heard = ""
        while not (output := re.search(rf"{tag}A\r?\n(.*){tag}Z", heard, re.S)):
            more = console.recv(65536)
            assert more, "the console has closed"
            heard += more.decode(errors="replace")
    return output[1].replace("\r", "").strip()


def ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextlib.contextmanager
def client_on(bridge, address, port="uplink"):
    """Plugs a machine of its own into the bridge, if one is given, by that port. Yields whether it reaches an address."""
    name = f"client-{uuid.uuid4().hex[:6]}"

    def reaches(target):
        ping = ["busybox", "ping", "-c", "3", "-W", "5", target]
        return subprocess.run(["ip", "netns", "exec", name, *ping], capture_output=True).returncode == 0

    ip(f"netns add {name}")
    try:
        ip(f"link add {port} up type veth peer name eth0 netns {name}")
        if bridge:
            ip(f"link set {port} master {bridge}")
        for command in (f"address add {address} dev eth0", "link set eth0 up"):
            subprocess.run(["ip", "-n", name, *command.split()], check=True)
        yield reaches
    finally:
        ip(f"netns delete {name}")
