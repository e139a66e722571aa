"""The site: every node is a process in a network namespace of its own, which also tells whose a VM's process is."""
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

HOSTS = [f"host-{i}" for i in range(6)]
CONTROLLERS = [f"controller-{i}" for i in range(3)]
STORES = [f"store-{i}" for i in range(3)]
IP = {node: f"10.7.{i}.2" for i, node in enumerate(STORES + CONTROLLERS + HOSTS)}
VM_SLOTS = 7
TOP = "/run/site"  # A tmpfs that only this run sees.
# Where each host has the guests' storage, which it reaches by a link. A path may have {host} in it.
STORAGE = os.path.abspath(os.environ.get("PROMISE_CHECK_STORAGE", f"{TOP}/storage"))
STORE = ["--store", ",".join(f"{IP[s]}:7420" for s in STORES), "--store-certs", f"{TOP}/pki/store-client-all"]
API = ",".join(f"{IP[c]}:7400" for c in CONTROLLERS)


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL, timeout=60)


def command(node, cluster="site"):
    home, role = f"{TOP}/{node}", node.split("-")[0]
    flags = {
        "store": ["--members", ",".join(f"{s}={IP[s]}:7420:7421" for s in STORES), "--data-dir", f"{home}/data"],
        "controller": ["--listen", f"{IP[node]}:7400", *STORE],
        "host": [
            "--rack",
            f"rack-{int(node[-1]) % 3}",
            "--listen",
            f"{IP[node]}:7410",
            "--controllers",
            API,
            "--data-dir",
            f"{home}/data",
            "--run-dir",
            f"{home}/run",
            "--storage-dir",
            f"{home}/storage",
            "--machine-root",
            home,
            "--slots",
            str(VM_SLOTS),
            "--models",
            "a1",
            "--protocol",
            "legacy" if node == HOSTS[-1] else "reusable",
        ],
    }[role] + (["--cluster-id", cluster] if role != "host" else [])
    return [
        "nsenter",
        f"--net=/run/netns/{node}",
        f"baton-{role}",
        "--name",
        node,
        *flags,
        "--certs",
        f"{TOP}/pki/{role}-{node}",
    ]


class Site:
    def __init__(self, out, seed):
        os.makedirs(out, exist_ok=True)
        self.out, self.seed, self.file = out, seed, open(f"{out}/record.jsonl", "w")
        self.lock, self.open, self.broken, self.storm_ends = threading.Lock(), True, False, 0
        self.wall, self.wall_read = time.time() - now(), now()
        self.programs, self.off, self.cuts, self.log_start = {}, set(), [], {}
        self.held_up = []  # The nodes that are frozen, or cut off from the store.
        self.cutting = threading.Lock()
        self.copies = {}  # The VM processes that are alive, by pid, with what each last said of itself.
        sh(
            "mount -t tmpfs -o size=4g site /run; ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward;"
            "nft 'add table ip site; add chain ip site cuts { type filter hook forward priority 0; }'"
        )
        for node, ip in IP.items():
            sh(
                f"ip netns add {node}; ip link add name {node} type veth peer name eth0 netns {node};"
                f"ip addr add {ip[:-1]}1/24 dev {node}; ip link set {node} up; ip -n {node} link set lo up;"
                f"ip -n {node} addr add {ip}/24 dev eth0; ip -n {node} link set eth0 up;"
                f"ip -n {node} route add default via {ip[:-1]}1; baton certs --dir {TOP}/pki --role {node[:-2]} {node};"
                f"mkdir -p {TOP}/{node}/sys/class/dmi/id {TOP}/{node}/proc/sys/kernel/random;"
                f"echo {uuid.uuid4()} > {TOP}/{node}/sys/class/dmi/id/product_uuid; : > {out}/{node}.log"
            )
        sh(f"for role in store-client operator viewer; do baton certs --dir {TOP}/pki --role $role all; done")
        storage = STORAGE.format(host=HOSTS[0])
        sh(f"mkdir -p {storage}; baton storage create {storage} --cluster-id site")
        for host in HOSTS:
            self.mount_storage(host)
        self.node_of_net = {os.stat(f"/run/netns/{node}").st_ino: node for node in IP}
        subprocess.run([*command(STORES[0]), "--create"], check=True, capture_output=True)
        self.off.update(IP)
        self.start(*[node for node in IP if node != HOSTS[4] or seed % 2])  # That one may join only after a backup.
        self.note("begin", seed=seed, wall=self.wall)

    def random(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def note(self, ev, **fields):
        """An event happened between t0 and t1, on the monotonic clock."""
        with self.lock:
            if self.open:
                self.note_clock_step()
                self.file.write(json.dumps({"ev": ev, "t0": now(), "t1": now(), **fields}) + "\n")

    def note_clock_step(self):
        """The API's times are by this machine's wall clock, which may be stepped during a run."""
        before, wall, after = now(), time.time(), now()
        if after - before > 0.001:
            return
        if abs(wall - after - self.wall) > 0.01:
            self.file.write(json.dumps({"ev": "step", "t0": self.wall_read, "t1": after, "wall": wall - after}) + "\n")
        self.wall, self.wall_read = wall - after, before

    def close(self):
        with self.lock:
            self.open = False
            self.file.close()

    def spawn(self, function, *arguments):
        def run():
            try:
                function(*arguments)
            except Exception:
                traceback.print_exc()
                self.broken = True

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    def start(self, *nodes, cluster="site"):
        for node in nodes:
            if node in self.off:
                Path(f"{TOP}/{node}/proc/sys/kernel/random/boot_id").write_text(str(uuid.uuid4()))
                shutil.rmtree(f"{TOP}/{node}/run", ignore_errors=True)
                self.off.discard(node)
            with open(f"{self.out}/{node}.log", "a") as log:
                self.log_start[node] = log.tell()
                self.programs[node] = subprocess.Popen(
                    command(node, cluster), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                )

    def mount_storage(self, host: str) -> None:
        os.symlink(STORAGE.format(host=host), f"{TOP}/{host}/storage")

    def unmount_storage(self, host: str) -> None:
        os.unlink(f"{TOP}/{host}/storage")

    def serves(self, member):
        """The runbook's sign that a member of the store has been rebuilt since it last started."""
        log = Path(f"{self.out}/{member}.log").read_bytes()[self.log_start[member] :]
        return member in self.programs and b'"message":"serving"' in log

    def find(self, **fields):
        return [copy for copy in list(self.copies.values()) if fields.items() <= dict(copy).items()]

    def names(self):
        return {copy["vm"] for copy in self.find()}

    def node_of(self, pid):
        with contextlib.suppress(OSError):
            return self.node_of_net.get(os.stat(f"/proc/{pid}/ns/net").st_ino)

    def pids(self, *nodes):
        return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and self.node_of(pid) in nodes]

    def signal(self, pids, number):
        if number == signal.SIGKILL:
            self.note("killed", pids=pids)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, node):
        """Only the node's program: a host's VMs live on."""
        if program := self.programs.pop(node, None):
            if program.poll() is not None:
                self.note("exit", node=node, status=program.returncode)
            program.kill()
            program.wait()

    def power_off(self, *nodes):
        self.signal(self.pids(*nodes), signal.SIGSTOP)  # So that no process sees another go.
        for node in nodes:
            self.kill(node)
        for _ in range(500):
            if not (pids := self.pids(*nodes)):
                return self.off.update(nodes)
            self.signal(pids, signal.SIGKILL)
            time.sleep(0.02)
        raise RuntimeError(f"cannot power {nodes} off")

    def cut(self, pairs, heal=False):
        """Drops the packets from the first of each pair to the second."""
        with self.cutting:
            self.cuts.remove(pairs) if heal else self.cuts.append(pairs)
            addresses = ", ".join({f"{IP[a]} . {IP[b]}" for cut in self.cuts for a, b in cut})
            rule = f"add rule ip site cuts ip saddr . ip daddr {{ {addresses} }} drop" if addresses else ""
            sh(f"nft 'flush chain ip site cuts; {rule}'")

    def baton(self, *words):
        began = now()
        done = subprocess.run(
            ["baton", "--controllers", API, "--certs", f"{TOP}/pki/operator-all", "--timeout", "5s", *words],
            capture_output=True,
            text=True,
            timeout=120,
        )
        self.note("command", t0=began, words=words, status=done.returncode, said=(done.stdout + done.stderr)[-300:])
        return done.returncode
