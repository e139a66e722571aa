"""What goes wrong, and what a truthful operator does about it. A node has one fault at a time, beside cuts and mounts."""
import contextlib
import os
import random
import subprocess
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import monotonic as now

from .guests import NAMES, SLOTS, ask
from .machines import CONTROLLERS, HOSTS, IP, STORE, STORES, TOP, command, sh

WEIGHTS = {
    "kill": 5,
    "freeze": 5,
    "power_off": 6,
    "cut": 5,
    "kill_vm": 2,
    "freeze_vm": 2,
    "retire": 1,
    "blackout": 1,
    "cut_controller": 2,
    "cut_storage": 3,
    "break_disk_calls": 2,
}
LOSSES = ["restore", "rollback", "wrong_store"]
# The plurals come again and again.
LASTING = ["frozen", "cut", "crashes", "freezes", "cuts"]
RACKS = ["rack-0", "rack-1", "rack-2"]
SETTLES_WITHIN = 60


def damage(rng, data):
    """Flips some bits in what a member has written of its database or its log."""
    for path in rng.sample(files := sorted([*Path(data).rglob("db"), *Path(data).rglob("*.wal")]), min(1, len(files))):
        content = bytearray(path.read_bytes().rstrip(b"\0"))
        for at in rng.sample(range(len(content)), min(len(content), rng.choice([1, 30]))):
            content[at] ^= 1 << rng.randrange(8)
        with open(path, "r+b") as file:
            file.write(content)


class Faults:
    def __init__(self, site, operator, without):
        self.site, self.operator, self.without = site, operator, without
        self.locks, self.store_disks = {node: threading.Lock() for node in IP}, threading.Lock()
        self.mounts = {host: threading.Lock() for host in HOSTS}
        self.killed_at, self.restored = dict.fromkeys(IP, 0), threading.Event()
        self.backups, self.spare_disks, self.away = [], None, min(site.off, default=None)
        if self.away:
            self.locks[self.away].acquire()

    @contextlib.contextmanager
    def holding(self, nodes, patience):
        """Whether no other fault has any of these nodes. None will have them until the block ends."""
        held = [node for node in sorted(nodes) if self.locks[node].acquire(timeout=patience)]
        yield len(held) == len(nodes)
        for node in held:
            self.locks[node].release()

    def aim(self, rng):
        """Most often a host of a VM that is paused, or failing that arriving, at this moment."""
        for state in ["paused"] * 100 + ["incoming"] if rng.random() < 0.7 else []:
            for copy in self.site.find(state=state):
                time.sleep(rng.uniform(0, 0.05))
                return rng.choice(self.site.find(vm=copy["vm"]) or [copy])["host"]
            time.sleep(0.01)
        return rng.choice(HOSTS)

    def strike(self, rng):
        kinds = {kind: weight for kind, weight in WEIGHTS.items() if kind not in self.without}
        while now() < self.site.storm_ends:
            if self.restored.wait(rng.uniform(0.2, 2.5)):  # Faults crowd into the moments after a restore.
                self.restored.clear()
                time.sleep(rng.uniform(0, 0.7))
            kind, group = rng.choices(list(kinds), kinds.values())[0], rng.choice(
                [HOSTS] * 3 + [CONTROLLERS, STORES, STORES]
            )
            on_host = group is HOSTS or kind in ("kill_vm", "freeze_vm", "retire", "cut_storage", "break_disk_calls")
            nodes = [self.aim(rng) if on_host else rng.choice(group)]
            if kind == "cut_controller":
                nodes = [rng.choice(CONTROLLERS)]
            if kind == "blackout":
                nodes = rng.choice([CONTROLLERS, STORES, CONTROLLERS + STORES, rng.sample(HOSTS, 3), list(IP)])
                nodes = [node for node in nodes if node != self.away]
            with self.holding([] if "cut" in kind else nodes, 0.01) as held:
                if held:
                    self.site.note("fault", kind=kind, nodes=nodes)
                    getattr(self, kind)(rng, rng.choice([0, 0.1, 0.5, 1, 2, 3, 4, 7, 12]), *nodes)
                    self.site.note("heal", kind=kind, nodes=nodes)

    def kill(self, rng, seconds, node):
        self.killed_at[node] = now()
        self.site.power_off(node) if node in STORES else self.site.kill(node)
        time.sleep(seconds)
        self.site.start(node)

    def freeze(self, rng, seconds, node, pids=None):
        pids = pids or rng.choice([self.site.pids(node), [self.site.programs[node].pid]])
        self.site.signal(pids, SIGSTOP)
        self.site.held_up.append(node)
        time.sleep(seconds)
        self.site.held_up.remove(node)
        self.site.signal(pids, SIGCONT)

    def one_vm(self, rng, host):
        """The process of a VM, by preference one that is moving; and that process again, or one of its devices'."""
        copies = self.site.find(host=host)
        pid = rng.choice([copy for copy in copies if copy.get("state") != "running"] or copies or [{}]).get("pid")
        with contextlib.suppress(OSError, IndexError):
            group = [each for each in self.site.pids(host) if os.getpgid(each) == pid]
            # A VM outlives the baton-disk that writes its checkpoint.
            parts = [each for each in group if each == pid or open(f"/proc/{each}/comm").read() == "baton-device\n"]
            return [pid], [rng.choice(parts + [pid] * bool(pid))]
        return [], []

    def kill_vm(self, rng, seconds, host):
        vm, part = self.one_vm(rng, host)
        self.site.note("killed", pids=vm)
        self.site.signal(part, SIGKILL)

    def freeze_vm(self, rng, seconds, host):
        self.freeze(rng, seconds, host, self.one_vm(rng, host)[1])

    def cut(self, rng, seconds, node):
        peers = [peer for peer in rng.choice([list(IP), list(IP), HOSTS, CONTROLLERS, STORES]) if peer != node]
        ways = [(node, peer) for peer in peers], [(peer, node) for peer in peers]
        self.site.cut(pairs := rng.choice([ways[0] + ways[1], ways[0] + ways[1], *ways]))
        time.sleep(seconds)
        self.site.cut(pairs, heal=True)

    def cut_controller(self, rng, seconds, node):
        """From the store or from the other controllers, while hosts and operators still reach it."""
        peers = rng.choice([STORES, STORES, CONTROLLERS])
        self.site.cut(pairs := rng.choice([[(node, peer) for peer in peers], [(peer, node) for peer in peers]]))
        self.site.held_up.append(node)
        time.sleep(seconds)
        self.site.held_up.remove(node)
        self.site.cut(pairs, heal=True)

    def cut_storage(self, rng: random.Random, seconds: float, host: str) -> None:
        """From that host or from all, whatever else happens to them meanwhile."""
        hosts = [each for each in rng.choice([[host], [host], HOSTS]) if self.mounts[each].acquire(blocking=False)]
        began = now()
        for each in hosts:
            self.site.unmount_storage(each)
        time.sleep(seconds)
        for each in hosts:
            self.site.mount_storage(each)
            self.mounts[each].release()
        self.site.note("no_storage", t0=began, hosts=hosts)

    def break_disk_calls(self, rng: random.Random, seconds: float, host: str) -> None:
        """Keeps killing or stopping each baton-disk, so that calls end with no outcome, or take effect late."""
        number, end, hit = rng.choice([SIGKILL, SIGSTOP]), now() + seconds, set()
        while now() < end:
            for pid in self.site.pids(host):
                with contextlib.suppress(OSError):
                    if Path(f"/proc/{pid}/comm").read_text() == "baton-disk\n":
                        os.kill(pid, number)
                        hit.add(pid)
            time.sleep(rng.uniform(0, 0.3))
        self.site.signal(hit, SIGCONT)

    def blackout(self, rng, seconds, *nodes):
        self.killed_at.update(dict.fromkeys(nodes, now()))
        self.site.power_off(*nodes)
        began = now()
        time.sleep(seconds)
        self.site.note("blackout", t0=began, nodes=nodes)
        self.site.start(*rng.sample(nodes, len(nodes)))

    def power_off(self, rng, seconds, node):
        """It may come back with an old, empty or damaged disk, and a host may be fenced meanwhile."""
        self.killed_at[node], data, disk = (
            now(),
            f"{TOP}/{node}/data",
            rng.choice(["same", "old", "empty"] + ["damaged"] * (node in STORES)),
        )
        # Only one member's disk is ever bad at a time.
        spoil = node in HOSTS or (node in STORES and self.store_disks.acquire(blocking=False))
        whole = node in HOSTS or all(map(self.site.serves, STORES))
        self.site.cut(dark := [(node, peer) for peer in IP if rng.random() < 0.5])  # Some peers hear no reset.
        self.site.power_off(node)
        self.site.cut(dark, heal=True)
        if spoil and whole:
            self.site.note("disk", node=node, disk=disk)
            sh(
                {
                    "same": f"rm -rf {data}.old; cp -a --sparse=always {data} {data}.old || true",
                    "empty": f"rm -rf {data}",
                    "damaged": "true",
                    "old": f"[ ! -d {data}.old ] || {{ rm -rf {data}; cp -a --sparse=always {data}.old {data}; }}",
                }[disk]
            )
            if disk == "damaged":
                damage(rng, data)
        if node in HOSTS and "fence" not in self.without and rng.random() < 0.6:
            time.sleep(rng.uniform(0, seconds))
            self.fence(rng, node, rng.choice(["call", "call", "command"]))
            time.sleep(rng.choice([0, 4]))  # A fence waits until the host is unreachable.
        time.sleep(seconds)
        self.site.start(node)
        if spoil and node in STORES:
            self.store_disks.release()

    def listed(self, host):
        return [each for each in self.operator.look("ListHosts", now()) or [] if each["name"] == host]

    def fence(self, rng, host, how):
        """The word is true when it is given. The host may return before it arrives."""
        for run, etag in [(listed["run"], listed["etag"]) for listed in self.listed(host)]:
            if how == "command":
                self.site.spawn(self.site.baton, "host", "fence", host, "--powered-off", "--run", run)
            elif how == "call":
                self.site.spawn(lambda: self.operator.change(rng, "FenceHost", 40, name=host, run=run, etag=etag))
            else:
                self.operator.change(rng, "FenceHost", 40, name=host, run=run, etag=etag)

    def retire(self, rng, seconds, host):
        """Drains a host, stops its agent and removes it, all of which Baton may refuse. It then joins again."""
        self.operator.change(rng, "StartDrain", selector={"hosts": [host]}, settings={"deadline_ms": 4000})
        time.sleep(seconds)
        self.killed_at[host] = now()
        self.site.kill(host)
        time.sleep(3)
        for listed in self.listed(host):
            self.operator.change(rng, "RemoveHost", name=host, etag=listed["etag"])
        self.site.start(host)

    def lose_records(self, rng):
        """Takes backups, restores them, and swaps the store's disks."""
        while time.sleep(rng.uniform(1, 6)) or (began := now()) < self.site.storm_ends:
            what = rng.choice(["backup", "backup", *LOSSES]) if self.backups else "backup"
            if what == "backup" and self.site.baton("cluster", "backup", f"{TOP}/{began}", *STORE) == 0:
                self.backups.append(began)
            elif what not in ("backup", *self.without):
                with self.store_disks, self.holding(STORES, 60):
                    up = [
                        host["name"] for host in self.operator.look("ListHosts", now()) or [] if host["state"] == "UP"
                    ]
                    getattr(self, what)(rng, up)

    def swap_disks(self, rng, up, back_to, script):
        """The disks that are taken out may be mounted again later, if nearly every host has a vote on them."""
        self.aim(rng)
        self.spare_disks = len(up) >= 5 and now()
        if rng.random() < 0.4:  # So that one controller does not see the store go.
            self.site.spawn(
                self.cut_controller, self.site.random(now()), rng.choice([1, 3, 6]), rng.choice(CONTROLLERS)
            )
        self.site.note("replacing", back_to=back_to)
        self.site.power_off(*STORES)
        for member in STORES:
            sh(f"cd {TOP}/{member}; rm -rf data.old; mkdir -p data; mv data out; {script}; mv out spare")

    def restore(self, rng, up):
        self.swap_disks(rng, up, backup := rng.choice(self.backups[-3:]), "rm -rf spare")
        subprocess.run([*command(STORES[0]), "--create", "--store-only"], check=True, capture_output=True)
        self.site.start(*STORES)
        # Status 4 means that an earlier try, whose outcome was unknown, has filled the store.
        assert any(self.site.baton("cluster", "restore", f"{TOP}/{backup}", *STORE) in (0, 4) for _ in range(20))
        self.site.note("replaced", how="restore")
        for _ in range(4):
            self.operator.repeat_late(rng)
        self.restored.set()

    def rollback(self, rng, up):
        """Puts the spare disks under the store unannounced, while most hosts can show what those lack. Or makes some."""
        witnesses = [host for host in up if self.killed_at[host] < now() - 8 and not self.locks[host].locked()][:4]
        if not self.spare_disks and len(up) >= 5:
            self.spare_disks = now()
            self.site.signal(pids := self.site.pids(*STORES), SIGSTOP)
            sh(f"cd {TOP}; for m in store-?; do rm -rf $m/spare; cp -a --sparse=always $m/data $m/spare; done")
            return self.site.signal(pids, SIGCONT)
        with self.holding(witnesses, 0.01) as held:
            if held and len(witnesses) == 4 and self.spare_disks and self.operator.look("GetCluster", now()):
                old = set(self.operator.generations)
                self.swap_disks(rng, up, self.spare_disks, "mv spare data")
                self.site.start(*STORES)
                looks = (self.operator.look("GetCluster", now()) or {"restore": "0"} for _ in range(200))
                self.site.note("replaced", how="rollback", noticed=any(look["restore"] not in old for look in looks))
                self.restored.set()

    def wrong_store(self, rng, up):
        """An empty store or another cluster's for a while, and then the right disks again. No record is lost."""
        self.site.power_off(*STORES)
        began, flags = now(), rng.choice([["--store-only"], []])
        sh(f"cd {TOP}; for m in store-?; do mkdir -p $m/data; mv $m/data $m/right; done")
        subprocess.run([*command(STORES[0], "other"), "--create", *flags], check=True, capture_output=True)
        self.site.start(*STORES, cluster="other")
        time.sleep(rng.choice([3, 6]))
        self.site.power_off(*STORES)
        sh(f"cd {TOP}; for m in store-?; do rm -rf $m/data; mv $m/right $m/data; done")
        self.site.note("wrong_store", t0=began)
        self.site.start(*STORES)

    def lull(self, rng, last):
        """Between storms all must settle, but for what names a host that stays off. That may last another storm."""
        if self.away or rng.random() < 0.7:  # Otherwise drains must end by themselves.
            self.operator.change(rng, "UndrainHosts", 40, selector={"racks": RACKS})
        settled = self.settle()
        if self.away and (last or rng.random() < 0.6):
            away, self.away = self.away, None
            if rng.random() < 0.5:
                self.fence(rng, away, "awaited")
                settled = settled and self.settle()
            self.site.start(away)
            self.locks[away].release()
            return settled and self.settle()
        if settled and not (self.away or "lasting" in self.without) and rng.random() < 0.6:
            settled = self.settle_beside_a_sick_node(rng)
        if not (self.away or last or "stay_off" in self.without) and rng.random() < 0.4:
            self.locks[away := rng.choice(HOSTS)].acquire()
            self.site.note("fault", kind="stay_off", nodes=[away])
            self.site.power_off(away)
            self.away = away
        return settled

    def settle_beside_a_sick_node(self, rng):
        """One controller or member stays sick. A host is lost and fenced, VMs are moved, and all must settle."""
        node, host, cured = rng.choice(CONTROLLERS + STORES), rng.choice(HOSTS), threading.Event()
        kind = rng.choice(LASTING)
        self.site.note("fault", kind=f"lasting_{kind}", nodes=[node, host])
        self.operator.change(rng, "UndrainHosts", 40, selector={"racks": RACKS})
        sickness = self.site.spawn(self.keep_sick, self.site.random(now()), kind, node, cured)
        time.sleep(rng.uniform(0, 2))
        self.killed_at[host] = now()
        self.site.power_off(host)
        self.site.spawn(self.fence, self.site.random(now()), host, "awaited")
        for name in rng.sample(NAMES, 4):
            self.operator.change(rng, "StartMigration", vm=name, destination="", settings={"deadline_ms": 4000})
        settled = self.settle(sick=node)
        cured.set()
        sickness.join()
        self.site.start(host)
        return settled and self.settle()

    def keep_sick(self, rng, kind, node, cured):
        site = self.site
        others = [peer for peer in rng.choice([STORES, CONTROLLERS, HOSTS, list(IP)]) if peer != node]
        pairs = rng.choice([[(node, peer) for peer in others], [(peer, node) for peer in others]])
        site.note("sick", kind=kind, node=node, pairs=pairs if "cut" in kind else None)
        while not cured.is_set():
            seconds = rng.choice([0.5, 1, 2, 3])
            if kind == "cut" or kind == "cuts":
                site.cut(pairs)
                cured.wait(None if kind == "cut" else seconds)
                site.cut(pairs, heal=True)
            elif kind == "frozen":
                site.signal(pids := site.pids(node), SIGSTOP)
                cured.wait()
                site.signal(pids, SIGCONT)
            else:
                {"freezes": self.freeze, "crashes": self.kill}[kind](rng, seconds, node)
            cured.wait(rng.choice([0.5, 1, 2, 3]))

    def end(self):
        site, operator = self.site, self.operator
        operator.call(CONTROLLERS[0], "ListAudit", {"size": 1000}, 10)
        for copy in site.find():
            for request in [f"read {slot}" for slot in range(SLOTS)]:
                site.note("guest", **ask(copy, request, 5), id=copy.get("id"), request=request)
        for node in list(site.programs):
            site.kill(node)

    def settle(self, sick=None):
        """Waits until nothing is open but what names the host that is away, and records what still is."""
        began, look, away = now(), self.operator.look, self.away
        unfinished = ["QUEUED", "RUNNING", "CLEANING_UP"]
        while now() < began + SETTLES_WITHIN:
            vms, drains = look("ListVms", now()), look("ListDrains", now())
            asked = next(controller for controller in CONTROLLERS if controller != sick)
            moves = self.operator.call(asked, "ListMigrations", {"filter": {"states": unfinished}}).get("reply")
            copies, open = self.site.find(), ["no controller answers"] * (None in (vms, moves, drains))
            excused = {
                item.get("vm", item["name"]) for item in (vms or []) + (moves or []) if away and away in str(item)
            }
            for name in set(NAMES) - excused:
                listed = [(vm["state"], vm["host"], vm["waiting_for"]) for vm in vms or [] if vm["name"] == name]
                found = [copy for copy in copies if copy["vm"] == name]
                running = [("RUNNING", copy["host"]) for copy in found if ask(copy, "write 255 1", 3)["answer"] == "ok"]
                if [each[:2] for each in listed] != running or len(found) != len(running) or len(found) > 1:
                    open.append(f"{name} is listed as {listed}, and its processes are {found}")
            open += [
                f"{item['name']} is {item['state']}: {item['waiting_for']}"
                for item in (moves or []) + (drains or [])
                if not away and item["state"] in unfinished
            ]
            open += [f"{member} does not serve" for member in set(STORES) - {sick} if not self.site.serves(member)]
            if not open:
                break
        self.site.note("settled", t0=began, away=away, sick=sick, open=open, ids=[vm.get("id") for vm in vms or []])
        return not open
