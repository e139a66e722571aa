"""The machines: each node has a network namespace, a path of its own to the storage, and a switched outlet."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import traceback
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from time import monotonic as now
from typing import Any

from workload import REPOSITORY, history

from . import Item
from .mixes import Mix

HOSTS = [f"host-{i}" for i in range(7)]
RACK = {host: f"rack-{i % 4}" for i, host in enumerate(HOSTS)}
CONTROLLERS = [f"controller-{i}" for i in range(3)]
STORES = [f"store-{i}" for i in range(3)]
# A zone's cells are sites with the same names, each in a network of its own.
NETWORK, ZONE_IP = os.environ.get("RECORDER_NETWORK", "10.7"), "10.6.0.1"
IP = {node: f"{NETWORK}.{i}.2" for i, node in enumerate(STORES + CONTROLLERS + HOSTS)}
SUSPECTS = [f"suspect-{i}" for i in range(2)]  # Viewers that are revoked and let in again.
THIEVES = [f"thief-{i}" for i in range(4)]  # Viewers that are revoked for good, each just after a backup.
VM_SLOTS, FLEET_LIMIT = 5, 5
OLD_RELEASE = REPOSITORY / "build/releases/76e21036"  # 0.3.0
TOP = "/run/site"  # On a tmpfs that only this run sees.
STORAGE, OUTLETS = f"{TOP}/storage", f"{TOP}/outlets"
STORE = ["--store", ",".join(f"{IP[s]}:7420" for s in STORES), "--store-certs", f"{TOP}/pki/store-client-all"]
API = ",".join(f"{IP[c]}:7400" for c in CONTROLLERS)
OUTLET = """#!/bin/sh
cd "${0%/*}"
while IFS== read -r key value; do case $key in action) action=$value ;; plug) host=$value ;; esac; done
[ -e "dark/$host" ] && exit 1
if [ "$action" = off ]; then
  : >"cut/$host"
  for _ in $(seq 300); do [ -e "off/$host" ] && exit 0; sleep 0.02; done
  exit 1
fi
[ -e "off/$host" ] && { echo "Status: OFF"; exit 2; }
echo "Status: ON"
"""


def by_machine(text: str) -> str:
    """A renamed host is called host-3r1 or the like. This puts its machine's name, host-3, in that one's place."""
    return re.sub(r"(host-\d)r\d+", r"\1", text)


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL, timeout=60)


class Recording:
    """The record that is being written, and the threads that write it."""

    def __init__(self, out: str, seed: int) -> None:
        os.makedirs(out, exist_ok=True)
        self.out, self.seed, self.file = out, seed, open(f"{out}/record.jsonl", "w")
        self.lock, self.open, self.broken, self.storm_ends = threading.Lock(), True, False, 0.0

    def random(self, purpose: str) -> Random:
        return Random(f"{self.seed} {purpose}")

    def stormy(self) -> bool:
        return now() < self.storm_ends

    def note(self, ev: str, **fields: Any) -> None:
        """Something happened between t0 and t1, on the monotonic clock."""
        line = json.dumps({"ev": ev, "t0": now(), "t1": now(), **fields}) + "\n"
        with self.lock:
            if self.open:
                self.file.write(line)

    def spawn(self, function: Callable[..., object], *arguments: Any) -> threading.Thread:
        def run() -> None:
            try:
                function(*arguments)
            except Exception:
                if self.open:
                    traceback.print_exc()
                    self.broken = True

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    @contextlib.contextmanager
    def acting(self, purpose: str, actors: list[Any], seconds: float) -> Iterator[None]:
        self.storm_ends = now() + seconds
        threads = [self.spawn(actor, self.random(f"{purpose} {i}")) for i, actor in enumerate(actors)]
        yield
        for thread in threads:
            thread.join()

    def close(self) -> None:
        self.note("end", wall=time.time() - now(), load=os.getloadavg()[0])
        with self.lock:
            self.open = False
            self.file.close()


class Site(Recording):
    def __init__(self, out: str, seed: int, mix: Mix) -> None:
        super().__init__(out, seed)
        self.dice = self.random("agents")
        self.mix, self.off = mix, set(IP)
        self.names = {node: node for node in IP}  # What Baton calls each machine.
        self.legacy, self.old = set(HOSTS[-mix.legacy_hosts :]), list(IP) * mix.begins_old
        self.programs: dict[str, subprocess.Popen[bytes]] = {}
        self.cuts: list[list[tuple[str, str]]] = []
        self.copies: dict[int, Item] = {}
        self.cutting, self.switch = threading.Lock(), {node: threading.RLock() for node in IP}
        sh(
            "mount -t tmpfs -o size=3g site /run; ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward;"
            "nft 'add table ip site; add chain ip site cuts { type filter hook forward priority 0; }';"
            f"mkdir -p {STORAGE} {OUTLETS}/off {OUTLETS}/cut {OUTLETS}/dark {TOP}/empty {TOP}/read-only;"
            f"mount -t tmpfs -o size=160m storage {STORAGE}; mount -o bind,ro {STORAGE} {TOP}/read-only"
        )
        Path(f"{OUTLETS}/fence_outlet").write_text(OUTLET)
        os.chmod(f"{OUTLETS}/fence_outlet", 0o755)
        for node, ip in IP.items():
            sh(
                f"ip netns add {node}; ip link add name {node} type veth peer name eth0 netns {node};"
                f"ip addr add {ip[:-1]}1/24 dev {node}; ip link set {node} up; ip -n {node} link set lo up;"
                f"ip -n {node} addr add {ip}/24 dev eth0; ip -n {node} link set eth0 up;"
                f"ip -n {node} route add default via {ip[:-1]}1; baton certs --dir {TOP}/pki --role {node[:-2]} {node};"
                f"mkdir -p {TOP}/{node}/sys/class/dmi/id {TOP}/{node}/proc/sys/kernel/random;"
                f"echo {uuid.uuid4()} > {TOP}/{node}/sys/class/dmi/id/product_uuid; : > {out}/{node}.log;"
                f"ln -s {STORAGE} {TOP}/{node}/mount"
            )
        for role, name in [("store-client", "all"), ("viewer", "eve"), ("operator", "ann"), ("operator", "bob")]:
            sh(f"baton certs --dir {TOP}/pki --role {role} {name}")
        sh(f"baton certs --dir {TOP}/pki --role operator zone")
        sh(f"baton certs --dir {TOP}/pki --role viewer {' '.join(SUSPECTS + THIEVES)}")
        sh(f"baton storage create {STORAGE} --cluster-id site")
        sh(
            f"mkdir -p {STORAGE}/images {TOP}/points; cd {REPOSITORY}/build/guest;"
            f"cp kernel initrd {STORAGE}/images;"
            f": > {TOP}/history.jsonl; ip link add guests address 02:00:00:00:00:01 up type bridge;"
            "ip addr add 192.0.2.1/24 dev guests"
        )
        for host in HOSTS:  # Guests have a segment of their own. Migrations get 50 MB/s.
            sh(
                f"ip -n {host} link add br0 up type bridge; ip link add g{host} type veth peer name uplink netns {host};"
                f"ip link set g{host} master guests up; ip -n {host} link set uplink master br0 up;"
                f"tc -n {host} qdisc add dev eth0 root tbf rate 400mbit burst 256k latency 20ms"
            )
        self.mounts, self.servers = dict.fromkeys(HOSTS, STORAGE), {}
        for host in HOSTS if mix.fuse else []:  # To stop one of these holds up its guests' open disks too.
            self.mounts[host] = folder = f"{TOP}/fuse-{host}"
            os.mkdir(folder)
            flags = "-f -o attr_timeout=0,entry_timeout=0,negative_timeout=0".split()
            self.servers[host] = subprocess.Popen(["bindfs", *flags, STORAGE, folder]).pid
            sh(f"until [ -e {folder}/images ]; do sleep 0.05; done")
            self.mount(host, folder)
        self.node_of_net = {os.stat(f"/run/netns/{node}").st_ino: node for node in IP}
        subprocess.run([*self.command(STORES[0]), "--create"], check=True, capture_output=True)
        self.note("begin", seed=seed, one_rollout=mix.one_rollout, wall=time.time() - now())
        self.start(*IP)

    def command(self, node: str) -> list[str]:
        home, role, name = f"{TOP}/{node}", node.split("-")[0], self.names[node]
        members = ",".join(f"{s}={IP[s]}:7420:7421" for s in STORES)
        flags = {
            "store": f"--members {members} --data-dir {home}/data --cluster-id site",
            "controller": f"--listen {IP[node]}:7400 {' '.join(STORE)} --cluster-id site --state-dir {home}/state"
            f" --fence-agents {OUTLETS} --fleet-limit {FLEET_LIMIT} --metrics {IP[node]}:7401",
            "host": f"--rack {RACK.get(node)} --listen {IP[node]}:7410 --controllers {API} --data-dir {home}/data"
            f" --run-dir {home}/run --storage-dir {home}/mount --machine-root {home} --slots {VM_SLOTS} --models a1"
            f" --protocol {'legacy' if node in self.legacy else 'reusable'} --qemu emulation --bridge br0"
            f" --history {TOP}/history.jsonl --test-points {TOP}/points --metrics {IP[node]}:7401",
        }[role]
        program = f"{OLD_RELEASE}/" * (node in self.old) + f"baton-{role}"
        flags += f" --name {name} --certs {TOP}/pki/{role}-{name}"
        return ["nsenter", f"--net=/run/netns/{node}", program, *flags.split()]

    def close(self) -> None:
        for node, program in list(self.programs.items()):
            if program.poll() is not None:
                self.note("exit", node=node, status=program.returncode)
        history.write(f"{self.out}/history.jsonl", history.read(f"{TOP}/history.jsonl"))
        super().close()

    def start(self, *nodes: str) -> None:
        """Turns each on if it is off, and starts its program unless that runs."""
        for node in nodes:
            with self.switch[node]:
                if node in self.off:
                    Path(f"{TOP}/{node}/proc/sys/kernel/random/boot_id").write_text(str(uuid.uuid4()))
                    shutil.rmtree(f"{TOP}/{node}/run", ignore_errors=True)
                    self.note("on", node=node)
                    Path(f"{OUTLETS}/off/{node}").unlink(missing_ok=True)
                    self.off.discard(node)
                if node not in self.programs:
                    if node in HOSTS and self.storm_ends and self.dice.random() < self.mix.protocol_flips:
                        self.legacy ^= {node}
                    self.note("agent", node=node, legacy=node in self.legacy, old=node in self.old)
                    with open(f"{self.out}/{node}.log", "a") as log:
                        self.programs[node] = subprocess.Popen(
                            self.command(node), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                        )

    def find(self, **fields: Any) -> list[Item]:
        return [copy for copy in list(self.copies.values()) if fields.items() <= dict(copy).items()]

    def node_of(self, pid: int) -> str | None:
        with contextlib.suppress(OSError):
            return self.node_of_net.get(os.stat(f"/proc/{pid}/ns/net").st_ino)
        return None

    def pids(self, node: str, program: str | None = None) -> list[int]:
        pids = [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and self.node_of(int(pid)) == node]
        return [pid for pid in pids if not program or self.program_of(pid) == program]

    def program_of(self, pid: int) -> str | None:
        with contextlib.suppress(OSError):
            return Path(f"/proc/{pid}/comm").read_text().strip()
        return None

    def signal(self, pids: list[int], number: int) -> None:
        if number == signal.SIGKILL:
            self.note("killed", pids=pids)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, node: str, number: int = 9) -> None:
        """Only the node's program: a host's VMs live on."""
        with self.switch[node]:
            if program := self.programs.pop(node, None):
                if program.poll() is not None:
                    self.note("exit", node=node, status=program.returncode)
                program.send_signal(number)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    program.wait(5)
                program.kill()
                program.wait()

    def power_off(self, *nodes: str) -> None:
        for node in nodes:
            with self.switch[node]:
                began = now()
                self.signal(self.pids(node), signal.SIGSTOP)  # So that no process sees another go.
                self.kill(node)
                while pids := self.pids(node):
                    assert now() < began + 40, f"cannot power {node} off"
                    self.signal(pids, signal.SIGKILL)
                    time.sleep(0.02)
                if node not in self.off:
                    self.off.add(node)
                    self.note("off", t0=began, node=node)
                    Path(f"{OUTLETS}/off/{node}").touch()

    def cut(self, pairs: list[tuple[str, str]], heal: bool = False) -> None:
        """Drops the packets from the first of each pair to the second."""
        with self.cutting:
            self.cuts.remove(pairs) if heal else self.cuts.append(pairs)
            addresses = ", ".join({f"{IP[a]} . {IP[b]}" for cut in self.cuts for a, b in cut})
            rule = f"add rule ip site cuts ip saddr . ip daddr {{ {addresses} }} drop" if addresses else ""
            sh(f"nft 'flush chain ip site cuts; {rule}'")

    def mount(self, host: str, folder: str) -> None:
        os.symlink(folder, f"{TOP}/{host}/next")
        os.replace(f"{TOP}/{host}/next", f"{TOP}/{host}/mount")

    def baton(self, *words: str) -> int:
        began = now()
        flags = ["--controllers", API, "--certs", f"{TOP}/pki/operator-ann", "--timeout", "5s"]
        done = subprocess.run(["baton", *flags, *words], capture_output=True, text=True, timeout=120)
        self.note("command", t0=began, words=words, status=done.returncode, said=(done.stdout + done.stderr)[-300:])
        return done.returncode
