"""A guest with a VLAN, two queues and vhost goes round the hosts while its host's kernel threads write frames into its memory,
all of which is compared in each pause. No frame of its VLAN shows in another. That is done on Linux's bridges, and then
on Open vSwitch's datapath in the kernel, with the agent as its own user."""

import json
import time
from collections.abc import Callable

from lab.cluster import baton
from lab.commands import each, until
from lab.guests import SLOW, address, events_about, kernel_words, restart_agent, show
from lab.machines import HOSTS, on
from lab.scenario import Spoiled, check, gist, say, tally

NUMBER = 31
MAC = "02:00:00:00:00:31"
# The guest's VLAN, another, and the bridges' default.
VLANS = (10, 20, 1)
# It has a client in each, all of one subnet.
CLIENTS_HOST = "host-2"
# Prints the frames that are from the guest or for it.
SNIFF = f"""import socket
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
wire.bind(("eth0", 0))
while frame := wire.recv(100):
    if bytes.fromhex("{MAC.replace(":", "")}") in (frame[:6], frame[6:12]):
        print(frame[:18].hex(), flush=True)"""
ASK = f"""import socket, sys
link = socket.create_connection(("{address(NUMBER)}", 7), 20)
link.sendall(sys.argv[1].encode() + b"\\n")
print(link.makefile().readline())"""
# As docs/networks.md says.
LET_AGENT_IN = """mkdir -p /etc/systemd/system/ovsdb-server.service.d
cat >/etc/systemd/system/ovsdb-server.service.d/baton.conf <<END
[Service]
ExecStartPost=chgrp baton-host /run/openvswitch/db.sock
ExecStartPost=chmod g+w /run/openvswitch/db.sock
END
systemctl daemon-reload; systemctl start openvswitch-switch"""


def ask(request: str, vlan: int = VLANS[0]) -> str:
    """Empty if it does not answer."""
    done = on(CLIENTS_HOST, f"ip netns exec vlan{vlan} python3 -c '{ASK}' {request}", check=False)
    return done.stdout.strip() if done.returncode == 0 else ""


def add_clients() -> None:
    for vlan in VLANS:
        script = f"""ip netns add vlan{vlan}; ip link add in{vlan} up type veth peer name eth0 netns vlan{vlan}
            ip -n vlan{vlan} address add 198.51.100.{200 + vlan}/24 dev eth0; ip -n vlan{vlan} link set eth0 up"""
        on(CLIENTS_HOST, script)
    for vlan in VLANS[1:]:
        on(
            CLIENTS_HOST,
            f"systemd-run -p StandardOutput=append:/run/leaks ip netns exec vlan{vlan} python3 -c '{SNIFF}'",
        )


def use_linux_bridges() -> None:
    script = (
        "ip link set br0 type bridge vlan_filtering 1; for id in 10 20 30; do bridge vlan add dev eth1 vid $id; done"
    )
    each(lambda host: on(host, script), HOSTS)
    for vlan in VLANS:
        script = f"ip link set in{vlan} master br0; bridge vlan del dev in{vlan} vid 1"
        on(CLIENTS_HOST, f"{script}; bridge vlan add dev in{vlan} vid {vlan} pvid untagged")
    for host in HOSTS:
        until(f"{host} filters VLANs", lambda: bool(show("host", host)["spec"]["levels"].get("vlans:br0")), 60)


def use_open_vswitch() -> None:
    script = f"""systemctl stop systemd-networkd.socket systemd-networkd; ip link delete br0
        {LET_AGENT_IN}
        ovs-vsctl add-br br0 -- add-port br0 eth1 vlan_mode=native-untagged tag=1; ip link set br0 up"""
    each(lambda host: on(host, script), HOSTS)
    for vlan in VLANS:
        on(CLIENTS_HOST, f"ovs-vsctl add-port br0 in{vlan} tag={vlan}")
    each(restart_agent, HOSTS)


def vhost_threads(host: str) -> int:
    return int(on(host, "ps -eLo comm | grep -c '^vhost-'", check=False).stdout)


def assert_no_attempt_was_lost_but_to_slowness() -> None:
    """One that a difference in memory had ended could be followed by another."""
    for host in HOSTS:
        for line in on(host, "journalctl -u baton-host").stdout.splitlines():
            assert "checksum_mismatch" not in line, line
            assert "attempt_failed" not in line or "would not fit the budget" in line, line


def lose_filtering(name: str) -> None:
    host = show("vm", name)["host"]
    on(host, "ip link set br0 type bridge vlan_filtering 0")
    until("the loss is reported", lambda: "does not keep VLANs apart" in baton("vm", "show", name).stdout, 60)
    assert "baton" not in on(host, "ip link show master br0").stdout
    on(host, "ip link set br0 type bridge vlan_filtering 1")
    until("the guest answers again", lambda: ask("ping"), 120)
    [tap] = [port for port in json.loads(on(host, "bridge -json vlan").stdout) if port["ifname"].startswith("baton")]
    assert [vlan["vlan"] for vlan in tap["vlans"]] == [10, 30], tap


def go_round(name: str, afterwards: Callable[[str], None]) -> None:
    nic = f"br0,mac={MAC},vlan=10,trunk=30,queues=2,vhost"
    machine = f"--kernel kernel --initrd initrd --memory 128MiB --vcpus 2 --compare-memory --nic {nic}".split()
    baton("vm", "create", name, "--on", "host-0", *machine, "--append", f"{kernel_words(NUMBER)} fill=8")
    boot = until("the guest answers", lambda: ask("stat"), 300).split()[1]
    pings = f"ip netns exec vlan10 ping -q -i 0.02 -s 8000 {address(NUMBER)}"
    on(CLIENTS_HOST, f"systemd-run --unit pings-{name} -p KillSignal=INT -p StandardOutput=file:/run/pings {pings}")
    for host in ("host-1", "host-2", "host-0", "host-2", "host-1"):
        say(gist(baton("migrate", name, "--to", host, *SLOW, timeout=400)))
        assert_no_attempt_was_lost_but_to_slowness()
        assert vhost_threads(host) == 2
        has_reset = until("the guest answers", lambda: ask("stat"), 120).split()[1] != boot
        assert not any("vm_restarted" in line for line in events_about(name))
        tally("Baton", 1, has_reset)
        if has_reset:
            raise Spoiled(f"{name} has reset by itself")
    say(summary := on(CLIENTS_HOST, f"systemctl stop pings-{name}; cat /run/pings; rm /run/pings").stdout)
    assert "corrupted" not in summary and ask("audit") == "ok 0 0 0"

    baton("drain", "host-1", "--dry-run", *SLOW)
    baton("vm", "restart", name, "--elsewhere", "--timeout", "5m")
    assert until("the guest answers", lambda: ask("stat"), 300).split()[1] != boot
    assert not any(ask("ping", vlan) for vlan in VLANS[1:])
    assert not (leaks := on(CLIENTS_HOST, "cat /run/leaks").stdout), leaks
    afterwards(name)
    baton("vm", "delete", name)
    on(CLIENTS_HOST, ": >/run/leaks")


def main() -> None:
    add_clients()
    use_linux_bridges()
    go_round(f"linux-{int(time.time()) % 10000}", lose_filtering)
    use_open_vswitch()
    go_round(f"ovs-{int(time.time()) % 10000}", lambda name: say(on("host-1", "ovs-vsctl show").stdout))


check(main)
