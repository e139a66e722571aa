"""A firewall rejects a member's calls to the others, which may well be serving. It takes them for stopped, and tells systemd that it is ready, so a script
would restart the next. One member is started for each way to reject, and one with no firewall, which must say that it is ready."""

import contextlib
import os
import select
import socket
import subprocess
import tempfile
from pathlib import Path

from rig.cluster import wait
from rig.data_path import in_own_network, sh

ADDRESSES = (("10.0.0.1", "10.0.0.2"), ("[fd00::1]", "[fd00::2]"))
# On the member's own machine or the others', and with what.
FIREWALLS = (None, ("output", "reject"), ("output", "reject with tcp reset"), ("input", "reject"))


def make_other_machine(undo):
    """Returns what runs a command there."""
    sleeper = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    undo.callback(sleeper.kill)
    assert wait(lambda: os.readlink(f"/proc/{sleeper.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 30)
    there = ("nsenter", "--net", "--target", sleeper.pid)
    sh("ip", "link", "add", "wire", "type", "veth", "peer", "name", "wire", "netns", sleeper.pid)
    for machine, number in (((), 1), (there, 2)):
        sh(*machine, "ip", "address", "add", f"10.0.0.{number}/24", "dev", "wire")
        sh(*machine, "ip", "address", "add", f"fd00::{number}/64", "dev", "wire", "nodad")
        sh(*machine, "ip", "link", "set", "wire", "up")
        sh(*machine, "sysctl", "net.ipv4.icmp_ratelimit=0", "net.ipv6.icmp.ratelimit=0")
        sh(*machine, "nft", "add table inet filter")
        for hook in ("input", "output"):
            sh(*machine, "nft", f"add chain inet filter {hook} {{ type filter hook {hook} priority 0; }}")
    return there


def start_member(undo, own_ip, other_ip, port):
    """Returns its log, and the socket on which systemd would listen."""
    folder = Path(undo.enter_context(tempfile.TemporaryDirectory()))
    systemd = undo.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    systemd.bind(str(folder / "notify"))
    members = f"a={own_ip}:{port}:{port + 1},b={other_ip}:{port + 3}:{port + 4},c={other_ip}:{port + 6}:{port + 7}"
    command = ["baton-store", "--insecure", "--name=a", f"--members={members}", f"--data-dir={folder}/data"]
    with open(folder / "log", "w") as log:
        member = subprocess.Popen(command, stderr=log, env=os.environ | {"NOTIFY_SOCKET": str(folder / "notify")})
    undo.callback(member.wait)
    undo.callback(member.kill)
    return folder / "log", systemd


def main():
    with contextlib.ExitStack() as undo:
        there = make_other_machine(undo)
        started = []
        for ips in ADDRESSES:
            for firewall in FIREWALLS:
                port = 2000 + 10 * len(started)
                if firewall:
                    hook, verdict = firewall
                    rule = f"add rule inet filter {hook} tcp dport {port + 3}-{port + 8} {verdict}"
                    sh(*(there if hook == "input" else ()), "nft", rule)
                started.append((ips, firewall, *start_member(undo, *ips, port)))
        wrong = False
        for ips, firewall, log, systemd in started:
            assert wait(lambda: "needs this member" in log.read_text(), 60), log.read_text()
            is_ready = bool(select.select([systemd], [], [], 0 if firewall else 60)[0])
            print(ips[1], firewall, "ready" if is_ready else "not ready")
            wrong |= is_ready == bool(firewall)
        return wrong


in_own_network(main)
