"""What goes wrong. A node has one fault at a time, beside any of its links, its storage and its outlet."""

import contextlib
import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from operator import itemgetter
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from time import monotonic as now
from typing import Any

from . import Item
from .api import Api
from .guests import HOT, write_to_each
from .record import TAKES_HOLD
from .site import CONTROLLERS, HOSTS, IP, OUTLETS, RACK, STORAGE, STORE, STORES, TOP, ZONE_IP, Site, sh

WEIGHTS = dict(kill=5, freeze=5, power_off=4, cut=5, kill_vm=3, freeze_vm=1.5, storage=4, blackout=0.7, rack=0.7)
WEIGHTS.update(cut_controller=2, short_queue=0.7, dark_outlet=0.4, retire=0.3, silence=2.5)
WEIGHTS.update(break_link=12, at_phase=16, outage=0, isolate=0, absence=1, deafen=1)
ANYWHERE = ("kill", "freeze", "power_off", "cut")
SHARED = (
    "break_link",
    "at_phase",
    "cut",
    "cut_controller",
    "storage",
    "short_queue",
    "dark_outlet",
    "isolate",
    "absence",
)


class Faults:
    def __init__(self, site: Site, api: Api, without: list[str]) -> None:
        self.site, self.api, self.without = site, api, without
        self.locks = {name: threading.Lock() for name in [*IP, *SHARED, "disks"]}

    @contextlib.contextmanager
    def holding(self, names: list[str]) -> Iterator[bool]:
        held = [name for name in sorted(names) if self.locks[name].acquire(blocking=False)]
        yield len(held) == len(names)
        for name in held:
            self.locks[name].release()

    @contextlib.contextmanager
    def noted(self, kind: str, nodes: list[str], **more: Any) -> Iterator[None]:
        began = now()
        yield
        self.site.note("fault", t0=began, kind=kind, nodes=list(nodes), **more)

    def aim(self, rng: Random) -> str:
        """Often a host of a VM that is paused, or failing that arriving, at this moment."""
        for state in ["paused"] * 60 + ["incoming"] if rng.random() < 0.5 else []:
            for copy in self.site.find(state=state):
                time.sleep(rng.uniform(0, 0.03))
                return str(rng.choice(self.site.find(vm=copy["vm"]) or [copy])["host"])
            time.sleep(0.01)
        return rng.choice(HOSTS)

    def strike(self, rng: Random) -> None:
        kinds = {kind: weight for kind, weight in (WEIGHTS | self.site.mix.faults).items() if kind not in self.without}
        while True:
            time.sleep(rng.uniform(0.5, 4))
            if not self.site.stormy():
                return
            kind = rng.choices(list(kinds), list(kinds.values()))[0]
            group = rng.choice([HOSTS, HOSTS, CONTROLLERS, CONTROLLERS, STORES]) if kind in ANYWHERE else HOSTS
            group = HOSTS if self.site.mix.only_hosts else group
            nodes = [self.aim(rng) if group is HOSTS else rng.choice(group)]
            nodes = {
                "cut_controller": [rng.choice(CONTROLLERS)],
                "deafen": [rng.choice(CONTROLLERS)],
                "storage": rng.choice([nodes, nodes, HOSTS]),
                "rack": [host for host in HOSTS if RACK[host] == RACK.get(nodes[0])],
                "blackout": rng.choice([CONTROLLERS, STORES, STORES + nodes, list(IP)]),
                "outage": rng.choice([CONTROLLERS + STORES, CONTROLLERS + STORES, list(IP)]),
                "isolate": CONTROLLERS,
            }.get(kind, nodes)
            with self.holding([] if "cut" in kind else [kind] if kind in SHARED else nodes) as held:
                if held and kind in ("break_link", "at_phase", "absence"):  # These choose their own hosts.
                    getattr(self, kind)(rng)
                elif held:
                    with self.noted(kind, nodes):
                        getattr(self, kind)(rng, rng.choice([0, 0.1, 0.5, 1, 2, 3, 4, 7, 12]), *nodes)

    def break_link(self, rng: Random) -> None:
        """Resets or darkens a transfer's connections, a few times."""
        for _ in range(rng.randint(2, 12)):
            arriving = [copy for copy in self.site.find(state="incoming") if copy["vm"] != "vm-0"]
            for copy in rng.sample(arriving, len(arriving))[:1]:
                ends = [each["host"] for each in self.site.find(vm=copy["vm"])]
                with self.noted("break_link", ends):
                    if rng.random() < 0.85:
                        inside = f"ip netns exec {copy['host']}"
                        listed = subprocess.getoutput(f"{inside} ss -Htn state established sport = :7410").splitlines()
                        ports = [line.rpartition(":")[2].strip() for line in listed if ":" in line] or ["1"]
                        chosen = ",".join(set(rng.choice([ports, [rng.choice(ports)]])))
                        sh(
                            f"{inside} nft 'add table ip links; add chain ip links old {{ type filter hook input priority 0; }};"
                            f"add rule ip links old tcp dport 7410 tcp sport {{ {chosen} }} reject with tcp reset' || true;"
                            f"sleep 0.15; {inside} nft flush ruleset || {inside} nft flush ruleset || true"
                        )
                    elif len(ends) == 2:
                        self.drop(
                            rng.sample([(ends[0], ends[1]), (ends[1], ends[0])], rng.randint(1, 2)),
                            rng.choice([0.3, 1, 2]),
                        )
            time.sleep(rng.uniform(0, 0.4))

    def at_phase(self, rng: Random) -> None:
        """Holds an agent at the start of a phase, and strikes either end, or the controllers, as it goes on."""
        phase, folder = rng.choice(["paused", "handover", "handover", "cleanup"]), Path(f"{TOP}/points")
        arriving = sorted(self.site.find(state="incoming"), key=itemgetter("vm"))
        ends = [copy["host"] for copy in self.site.find(vm=arriving[0]["vm"])] if arriving else []
        if len(ends) != 2:
            return
        kind = rng.choice(
            ["kill"] * 4 + ["power_off", "cut", "cut", "freeze", "kill_vm", "storage", "blackout", "corrupt"]
        )
        nodes, point = (
            CONTROLLERS if kind == "blackout" else [rng.choice(ends)],
            folder / f"{self.site.names[rng.choice(ends)]}-{phase}",
        )
        point = folder / "source-paused" if kind == "corrupt" else point
        (folder / "runner.sock").unlink(missing_ok=True)
        with self.holding([kind] if kind in SHARED else nodes) as held:
            if not held or kind in self.without or kind == "blackout" and self.site.mix.only_hosts:
                return
            with socket.create_server(str(folder / "runner.sock"), family=socket.AF_UNIX) as runner:
                runner.settimeout(3)
                point.touch()
                try:
                    agent = runner.accept()[0]
                except TimeoutError:
                    return
                finally:
                    point.unlink(missing_ok=True)
            self.site.note(
                "fault", t1=now() + 0.1, kind="held", nodes=ends, point=point.name, then=json.dumps([kind, nodes])
            )
            if kind == "corrupt":
                with agent, contextlib.suppress(OSError):
                    self.site.note("corrupted", attempt=agent.recv(999).decode().split()[5])
                    agent.sendall(b"corrupt\n")
                return
            threading.Timer(rng.choice([0.001, 0.01, 0.04]), agent.close).start()
            with self.noted(kind, nodes):
                getattr(self, kind)(rng, rng.choice([0, 0.5, 2, 4]), *nodes)

    def deafen(self, rng: Random, seconds: float, controller: str) -> None:
        self.freeze(rng, min(seconds, 3) + 0.5, controller, self.site.pids(controller))

    def absence(self, rng: Random) -> None:
        """Takes away one end of a busy VM's move, while the VM goes on without it and old claims are deleted."""
        vm, copies = rng.choice(HOT[: self.site.mix.movers] or HOT), []
        for _ in range(100):
            if len(copies := self.site.find(vm=vm)) == 2:
                break
            time.sleep(0.01)
        if len(copies) != 2:
            return
        time.sleep(rng.choice([0, 0, 0.05, 0.1, 0.15]))
        host = ([c for c in copies if c.get("state") != "running"] or copies)[0]["host"]
        how = rng.choice(["freeze", "agent", "disk", "cut"])
        program, pairs = self.site.programs.get(host), [p for n in IP for p in ((host, n), (n, host))]
        whom: dict[str, list[int]] = {
            "freeze": self.site.pids(host),
            "agent": [program.pid] if program else [],
            "cut": [],
        }
        pids = whom.get(how, self.site.pids(host, "baton-disk"))
        with self.holding([host]) as held:
            if held:
                with self.noted({"agent": "freeze", "disk": "storage"}.get(how, how), [host], absence=vm):
                    self.site.cut(pairs) if how == "cut" else self.site.signal(pids, SIGSTOP)
                    began = moved = now()
                    seen: set[int] = set()
                    while now() < min(began + 30, moved + 6, self.site.storm_ends + 3) and len(seen) < 75:
                        if new := {c["pid"] for c in self.site.find(vm=vm)} - seen:
                            seen, moved = seen | new, now()
                        time.sleep(0.03)
                    self.site.cut(pairs, heal=True) if how == "cut" else self.site.signal(pids, SIGCONT)
                    self.site.note("absent", t0=began, node=host, vm=vm, how=how, copies=len(seen))
                    if how == "disk":
                        self.site.note("storage", t0=began, how="slow", nodes=[host])

    def kill(self, rng: Random, seconds: float, node: str) -> None:
        self.site.power_off(node) if node in STORES else self.site.kill(node, rng.choice([SIGKILL, SIGKILL, SIGTERM]))
        time.sleep(seconds)
        self.site.start(node)

    def freeze(self, rng: Random, seconds: float, node: str, pids: list[int] | None = None) -> None:
        program = self.site.programs.get(node)
        pids = pids if pids is not None else rng.choice([self.site.pids(node), [program.pid] if program else []])
        self.site.signal(pids, SIGSTOP)
        self.site.note("frozen", t1=now() + seconds, node=node, whole=len(pids) > 1)
        time.sleep(seconds)
        self.site.signal(pids, SIGCONT)

    def silence(self, rng: Random, seconds: float, host: str) -> None:
        """For long enough that Baton may cut its power, or must hold back."""
        seconds, how = rng.uniform(9, 18), rng.choice(["hang", "hang", "agent", "cut", "off"])
        with self.noted({"hang": "freeze", "agent": "kill", "off": "power_off"}.get(how, how), [host]):
            if how == "hang":
                self.freeze(rng, seconds, host, self.site.pids(host))
            elif how == "cut":
                self.cut(rng, seconds, host, (CONTROLLERS, list(IP)))
            else:
                self.site.power_off(host) if how == "off" else None
                self.kill(rng, seconds, host)

    def one_vm(self, rng: Random, host: str) -> tuple[list[int], list[int]]:
        """The process of a VM, by preference one that is moving; and that process again, or one of its devices'."""
        copies = self.site.find(host=host)
        pid = rng.choice([copy for copy in copies if copy.get("state") != "running"] or copies or [{}]).get("pid")
        with contextlib.suppress(OSError):
            devices = [each for each in self.site.pids(host) if each != pid and os.getpgid(each) == pid]
            return ([pid], [rng.choice(devices[:1] + [pid])]) if pid else ([], [])
        return [], []

    def kill_vm(self, rng: Random, seconds: float, host: str) -> None:
        vm, part = self.one_vm(rng, host)
        self.site.note("killed", pids=vm, alone=True)
        self.site.signal(part, SIGKILL)

    def freeze_vm(self, rng: Random, seconds: float, host: str) -> None:
        self.freeze(rng, seconds, host, self.one_vm(rng, host)[1])

    def drop(self, pairs: list[tuple[str, str]], seconds: float) -> None:
        self.site.cut(pairs)
        self.site.note("dropped", t1=now() + seconds, pairs=[f"{a}>{b}" for a, b in pairs])
        time.sleep(seconds)
        self.site.cut(pairs, heal=True)

    def cut(
        self,
        rng: Random,
        seconds: float,
        node: str,
        groups: tuple[list[str], ...] = (list(IP), list(IP), HOSTS, CONTROLLERS, STORES),
    ) -> None:
        peers = [peer for peer in rng.choice(groups) if peer != node]
        ways = [(node, peer) for peer in peers], [(peer, node) for peer in peers]
        self.drop(rng.choice([ways[0] + ways[1], ways[0] + ways[1], *ways]), seconds)

    def cut_controller(self, rng: Random, seconds: float, node: str) -> None:
        self.cut(rng, seconds, node, (STORES, STORES, CONTROLLERS))

    def short_queue(self, rng: Random, seconds: float, host: str) -> None:
        sh(f"tc qdisc add dev {host} root tbf rate 100mbit burst 16k limit 16k || true")
        time.sleep(seconds)
        sh(f"tc qdisc del dev {host} root || true")

    def dark_outlet(self, rng: Random, seconds: float, host: str) -> None:
        Path(f"{OUTLETS}/dark/{host}").touch()
        time.sleep(seconds)
        os.unlink(f"{OUTLETS}/dark/{host}")

    def storage(self, rng: Random, seconds: float, *hosts: str) -> None:
        how = rng.choice(
            ["empty", "read-only", "hung", "slow", "slow"]
            + ["slow"] * len(self.site.servers)
            + ["full"] * 2 * (len(hosts) > 1)
        )
        self.site.note("storage", t1=now() + seconds, how=how, nodes=hosts)
        with contextlib.ExitStack() as undo:
            if how == "slow":  # Every call takes effect, but late.
                pids = [pid for host in hosts for pid in self.site.pids(host, "baton-disk")]
                pids = [self.site.servers[host] for host in hosts] if self.site.servers else pids
                self.site.signal(pids, SIGSTOP)
                undo.callback(self.site.signal, pids, SIGCONT)
            elif how == "full":
                sh(f"cat /dev/zero > {STORAGE}/filler 2>/dev/null || true")
                undo.callback(os.unlink, f"{STORAGE}/filler")
            else:
                folder = f"{TOP}/{how}"
                if how == "hung":  # A file system whose server never answers.
                    os.mkdir(folder := f"{folder}-{now()}")
                    server = undo.enter_context(open("/dev/fuse", "r+b", buffering=0)).fileno()
                    options = f"fd={server},rootmode=40000,user_id=0,group_id=0"
                    subprocess.run(
                        ["mount", "-ic", "-t", "fuse", "-o", options, how, folder], pass_fds=[server], check=True
                    )
                for host in hosts:
                    self.site.mount(host, folder)
                    undo.callback(self.site.mount, host, self.site.mounts[host])
            if seconds >= 2:
                self.site.spawn(write_to_each, self.site, hosts, TAKES_HOLD + 0.1)
            time.sleep(seconds)

    def blackout(self, rng: Random, seconds: float, *nodes: str, longest: float = 3) -> None:
        self.site.signal([pid for node in nodes for pid in self.site.pids(node)], SIGSTOP)
        self.site.power_off(*nodes)
        time.sleep(min(seconds, longest))
        self.site.start(*rng.sample(nodes, len(nodes)))

    def outage(self, rng: Random, seconds: float, *nodes: str) -> None:
        """For long enough that a zone calls the cell silent."""
        self.blackout(rng, seconds + 5, *nodes, longest=15)

    def isolate(self, rng: Random, seconds: float, *controllers: str) -> None:
        """The cell works on, but its answers do not reach the zone's commands."""
        sh(f"ip route add blackhole {ZONE_IP}")
        time.sleep(seconds + 2)
        sh(f"ip route del blackhole {ZONE_IP}")

    def listed(self, rng: Random, *hosts: str) -> list[Item]:
        answer = self.api.read(rng, "ListHosts", selector={"hosts": list(hosts)})
        return list(answer.get("reply", {}).get("hosts", []))

    def rack(self, rng: Random, seconds: float, *hosts: str) -> None:
        self.site.power_off(*hosts)
        etags = {host["name"]: host["etag"] for host in self.listed(rng, *hosts)}
        if "fence" not in self.without:
            self.api.change(rng, "operator-bob", "FenceHosts", selector={"racks": [RACK[hosts[0]]]}, etags=etags)
        time.sleep(seconds)
        self.site.start(*hosts)

    def power_off(self, rng: Random, seconds: float, node: str) -> None:
        """A host, or one member, may come back with an old or empty disk. A host may be fenced meanwhile."""
        self.site.cut(dark := [(node, peer) for peer in IP if rng.random() < 0.5])  # Those peers hear no reset.
        self.site.power_off(node)
        self.site.cut(dark, heal=True)
        data, disk = f"{TOP}/{node}/data", rng.choice(["same", "same", "old", "empty"])
        if node in HOSTS or node == STORES[self.site.seed % 3]:
            self.site.note("disk", node=node, disk=disk)
            copy = lambda a, b: f"[ ! -d {a} ] || {{ rm -rf {b}; cp -a --sparse=always {a} {b}; }}"  # noqa: E731
            sh({"same": copy(data, f"{data}.old"), "old": copy(f"{data}.old", data), "empty": f"rm -rf {data}"}[disk])
        if node in HOSTS and "fence" not in self.without and rng.random() < 0.5:
            for host in self.listed(rng, node):  # The word is true now. The host may be back before it arrives.
                request = dict(name=node, run=host["run"], etag=host["etag"])
                self.site.spawn(self.api.send, rng, self.api.prepare(rng, "operator-ann", "FenceHost", **request))
            time.sleep(rng.choice([0, 4]))
        time.sleep(seconds)
        self.site.start(node)

    def retire(self, rng: Random, seconds: float, host: str) -> None:
        self.api.change(rng, "operator-bob", "StartDrain", selector={"hosts": [host]}, settings={"deadline_ms": 4000})
        time.sleep(3)
        self.site.kill(host)
        time.sleep(4)
        for listed in self.listed(rng, host):
            self.api.change(rng, "operator-bob", "RemoveHost", name=host, etag=listed["etag"])
        self.site.start(host)

    def reboot(self, host: str) -> None:
        with self.holding([host]) as held:
            if held:
                with self.noted("reboot", [host]):
                    self.site.power_off(host)
                    time.sleep(0.5)
                    self.site.start(host)

    def upgrade_next(self) -> None:
        """In the manual's order: the store, the controllers, the hosts."""
        with self.locks[node := self.site.old[0]], self.noted("kill", [node]):
            self.site.kill(node, SIGTERM)
            self.site.old.remove(node)
            self.site.start(node)

    def serve_outlets(self) -> None:
        """Cuts the power that Baton asks to. Somebody turns the host on again a while later."""

        def turn_on(host: str, began: Any) -> None:
            time.sleep(5)
            with self.locks[host]:
                self.site.start(host)
            self.site.note("fault", t0=began, kind="cut_by_baton", nodes=[host])

        while self.site.open:
            time.sleep(0.05)
            for host in os.listdir(f"{OUTLETS}/cut"):
                self.site.note("power_cut", host=host, running=len(self.site.find(host=host, state="running")))
                self.site.spawn(turn_on, host, now())
                self.site.power_off(host)
                os.unlink(f"{OUTLETS}/cut/{host}")

    def restore(self, backup: str, dying: Sequence[str] = ()) -> None:
        """Loses every disk of the store. With no backup, the cluster is created anew under its old id."""
        self.site.note("restoring")
        self.site.power_off(*STORES)
        self.site.signal([copy["pid"] for vm in dying for copy in self.site.find(vm=vm)], SIGKILL)
        sh(f"rm -rf {TOP}/store-?/data {TOP}/store-?/data.old")
        subprocess.run([*self.site.command(STORES[0]), "--create", "--store-only"], check=True, capture_output=True)
        self.site.start(*STORES)
        words = ["restore", backup, *STORE] if backup else ["create", "site"]
        assert any(self.site.baton("cluster", *words) in (0, 4) for _ in range(20))
        self.site.note("restored")

    @contextlib.contextmanager
    def rolled_back(self) -> Iterator[None]:
        """The store forgets all that it confirms meanwhile."""
        self.copy_store("data", "data.saved")
        yield
        self.site.note("restoring", stormy=True)
        self.copy_store("data.saved", "data")
        self.site.note("restored", unannounced=True)

    def copy_store(self, source: str, target: str) -> None:
        with self.noted("blackout", STORES):
            self.site.power_off(*STORES)
            for member in STORES:
                sh(f"cd {TOP}/{member}; rm -rf {target}; cp -a --sparse=always {source} {target}")
            self.site.start(*STORES)
