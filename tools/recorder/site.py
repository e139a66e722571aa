"""The machines: each node has a network namespace, a path of its own to the storage, and a switched outlet."""
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
import uuid
from pathlib import Path
from time import monotonic as now

HOSTS = [f"host-{i}" for i in range(7)]
RACK = {host: f"rack-{i % 4}" for i, host in enumerate(HOSTS)}
CONTROLLERS = [f"controller-{i}" for i in range(3)]
STORES = [f"store-{i}" for i in range(3)]
IP = {node: f"10.7.{i}.2" for i, node in enumerate(STORES + CONTROLLERS + HOSTS)}
VM_SLOTS, FLEET_LIMIT = 5, 5
MIX = os.environ.get("MIX", "").split(",")  # flip: an agent may restart with the other protocol; old: some begin as 0.2.0
LEGACY = HOSTS[-4:] if "many" in MIX else HOSTS[-2:]
OLD = {"host-0", "host-2", "host-5"} if "old" in MIX else set()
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


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL, timeout=60)


def command(node):
    home, role = f"{TOP}/{node}", node.split("-")[0]
    members = ",".join(f"{s}={IP[s]}:7420:7421" for s in STORES)
    flags = {
        "store": f"--members {members} --data-dir {home}/data --cluster-id site",
        "controller": f"--listen {IP[node]}:7400 {' '.join(STORE)} --cluster-id site --state-dir {home}/state"
        f" --fence-agents {OUTLETS} --fleet-limit {FLEET_LIMIT}",
        "host": f"--rack {RACK.get(node)} --listen {IP[node]}:7410 --controllers {API} --data-dir {home}/data"
        f" --run-dir {home}/run --storage-dir {home}/mount --machine-root {home} --slots {VM_SLOTS} --models a1"
        f" --protocol {'legacy' if node in LEGACY else 'reusable'} --qemu emulation --bridge br0"
        f" --history {TOP}/history.jsonl --test-points {TOP}/points",
    }[role]
    folder = os.path.abspath("build/releases/0ce8a3db") + "/" if node in OLD else ""
    return f"nsenter --net=/run/netns/{node} {folder}baton-{role} --name {node} {flags} --certs {TOP}/pki/{role}-{node}".split()


class Site:
    def __init__(self, out, seed, fuse=False):
        os.makedirs(out, exist_ok=True)
        self.out, self.seed, self.file = out, seed, open(f"{out}/record.jsonl", "w")
        self.lock, self.open, self.broken, self.storm_ends = threading.Lock(), True, False, 0
        self.dice = self.random("agents")
        self.programs, self.off, self.cuts, self.copies = {}, set(IP), [], {}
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
        sh(f"baton storage create {STORAGE} --cluster-id site")
        sh(
            f"mkdir -p {STORAGE}/images {TOP}/points; cp build/guest/kernel build/guest/initrd {STORAGE}/images;"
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
        for host in HOSTS if fuse else []:  # To stop one of these holds up its guests' open disks too.
            self.mounts[host] = folder = f"{TOP}/fuse-{host}"
            os.mkdir(folder)
            flags = "-f -o attr_timeout=0,entry_timeout=0,negative_timeout=0".split()
            self.servers[host] = subprocess.Popen(["bindfs", *flags, STORAGE, folder]).pid
            sh(f"until [ -e {folder}/images ]; do sleep 0.05; done")
            self.mount(host, folder)
        self.node_of_net = {os.stat(f"/run/netns/{node}").st_ino: node for node in IP}
        subprocess.run([*command(STORES[0]), "--create"], check=True, capture_output=True)
        self.note("begin", seed=seed, wall=time.time() - now())
        self.start(*IP)

    def random(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def stormy(self):
        return now() < self.storm_ends

    def note(self, ev, **fields):
        """Something happened between t0 and t1, on the monotonic clock."""
        line = json.dumps({"ev": ev, "t0": now(), "t1": now(), **fields}) + "\n"
        with self.lock:
            if self.open:
                self.file.write(line)

    def close(self):
        for node, program in list(self.programs.items()):
            if program.poll() is not None:
                self.note("exit", node=node, status=program.returncode)
        shutil.copy(f"{TOP}/history.jsonl", self.out)
        self.note("end", wall=time.time() - now(), load=os.getloadavg()[0])
        with self.lock:
            self.open = False
            self.file.close()

    def spawn(self, function, *arguments):
        def run():
            try:
                function(*arguments)
            except Exception:
                if self.open:
                    traceback.print_exc()
                    self.broken = True

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    def start(self, *nodes):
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
                    if node in HOSTS and self.storm_ends:
                        if "flip" in MIX and self.dice.random() < 0.3:
                            LEGACY.remove(node) if node in LEGACY else LEGACY.append(node)
                        if self.dice.random() < 0.25:
                            OLD.discard(node)
                    self.note("agent", node=node, legacy=node in LEGACY, old=node in OLD)
                    with open(f"{self.out}/{node}.log", "a") as log:
                        self.programs[node] = subprocess.Popen(
                            command(node), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                        )

    def find(self, **fields):
        return [copy for copy in list(self.copies.values()) if fields.items() <= dict(copy).items()]

    def node_of(self, pid):
        with contextlib.suppress(OSError):
            return self.node_of_net.get(os.stat(f"/proc/{pid}/ns/net").st_ino)

    def pids(self, node, program=None):
        pids = [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and self.node_of(pid) == node]
        return [pid for pid in pids if not program or self.program_of(pid) == program]

    def program_of(self, pid):
        with contextlib.suppress(OSError):
            return Path(f"/proc/{pid}/comm").read_text().strip()

    def signal(self, pids, number):
        if number == signal.SIGKILL:
            self.note("killed", pids=pids)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, node, number=9):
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

    def power_off(self, *nodes):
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

    def cut(self, pairs, heal=False):
        """Drops the packets from the first of each pair to the second."""
        with self.cutting:
            self.cuts.remove(pairs) if heal else self.cuts.append(pairs)
            addresses = ", ".join({f"{IP[a]} . {IP[b]}" for cut in self.cuts for a, b in cut})
            rule = f"add rule ip site cuts ip saddr . ip daddr {{ {addresses} }} drop" if addresses else ""
            sh(f"nft 'flush chain ip site cuts; {rule}'")

    def mount(self, host, folder):
        os.symlink(folder, f"{TOP}/{host}/next")
        os.replace(f"{TOP}/{host}/next", f"{TOP}/{host}/mount")

    def baton(self, *words):
        began = now()
        flags = ["--controllers", API, "--certs", f"{TOP}/pki/operator-ann", "--timeout", "5s"]
        done = subprocess.run(["baton", *flags, *words], capture_output=True, text=True, timeout=120)
        self.note("command", t0=began, words=words, status=done.returncode, said=(done.stdout + done.stderr)[-300:])
        return done.returncode
