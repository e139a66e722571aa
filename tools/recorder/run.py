"""One run: storms of requests and faults, a wait for all to settle after each, and an ending that loses records."""

import argparse
import contextlib
import os
import time
from collections.abc import Iterator
from time import monotonic as now
from typing import Any

from . import Item, guests, probes, real, witnesses
from .api import Api
from .faults import Faults
from .mixes import Mix
from .operators import Operators, unfinished
from .recent import Counter
from .site import CONTROLLERS, HOSTS, IP, RACK, STORE, STORES, THIEVES, TOP, Site, sh

SETTLES_WITHIN, WITH_A_PENDING_CUT, ROLLOUT_ENDS_WITHIN = 60, 200, 240
FENCING = {"wait_ms": 3000, "max_cuts": 2, "period_ms": 40000}
BACKUP = f"{TOP}/backup"


class Run:
    def __init__(self, options: argparse.Namespace, mix: Mix) -> None:
        self.options, self.site = options, Site(options.out, options.seed, mix)
        self.api, self.rng = Api(self.site), self.site.random("main")
        self.faults = Faults(self.site, self.api, options.without)
        self.people = Operators(self.site, self.api, options.without, self.faults)
        self.counter = Counter(self.api)

    def record(self) -> bool:
        """Returns whether the recorder itself worked."""
        self.set_up_fencing()
        self.start_clients()
        self.create_vms()
        calm = self.storms()
        time.sleep(2)
        self.site.note("last_look")
        for kind in ("vms", "hosts", "migrations", "drains", "rollouts", "audit", "events"):
            method, field = f"List{kind.title()}", kind.replace("audit", "entries")
            assert any(self.api.whole(self.rng, method, field, 1000) is not None for _ in range(5)), "no last look"
        if calm:
            getattr(self, self.site.mix.ending)()
        self.site.close()
        return not self.site.broken

    def ask(self, method: str, **request: Any) -> Item:
        return self.api.change(self.rng, "operator-ann", method, **request)

    def set_up_fencing(self) -> None:
        self.site.spawn(guests.watch_processes, self.site)
        self.site.spawn(self.faults.serve_outlets)
        give_up = now() + 120
        while len(self.api.snapshot(CONTROLLERS[0], "hosts") or []) < len(HOSTS):
            assert now() < give_up, "the cluster did not start"
            time.sleep(0.3)
        if "power" not in self.options.without:
            hosts = []
            for host in HOSTS[1:]:
                outlet = {"agent": "fence_outlet", "options": {"ip": "127.0.0.1", "plug": host}, "trusted": True}
                hosts.append({"name": host, "methods": [{"devices": [outlet]}]})
            self.ask("SetPowerDevices", hosts=hosts)
            self.ask("SetFencing", policy=FENCING)

    def start_clients(self) -> None:
        site, api = self.site, self.api
        for host in HOSTS:
            site.spawn(guests.watch_guests, site, host)
        for node in CONTROLLERS + HOSTS:
            site.spawn(probes.follow_metrics, site, node)
        for i, controller in enumerate(CONTROLLERS):
            site.spawn(api.take_snapshots, controller)
            site.spawn(api.follow_events, site.random(f"events {i}"), i)
            site.spawn(probes.use_revoked_certificates, api, controller)
            site.spawn(self.counter.follow, site.random(f"recent {i}"), controller)
        for i in range(6):
            site.spawn(guests.client, site, site.random(f"client {i}"))
        site.spawn(api.turn_pages, site.random("pages"))
        site.spawn(api.follow_migrations, site.random("watch"))
        site.spawn(probes.use_command_line, api, site.random("command line"))
        site.spawn(real.follow_history, site)
        site.spawn(witnesses.count_bytes, site)
        site.spawn(witnesses.count_claims, site)
        site.spawn(witnesses.compare_filters, api, site.random("filters"))
        site.spawn(witnesses.follow_tokens, api, site.random("tokens"))

    def create_vms(self) -> None:
        for _ in self.people.names[1:]:
            self.ask("CreateVm", **self.people.create(self.rng)[1])
            self.api.snapshot(CONTROLLERS[0], "vms")
        for name in real.NAMES if "create_real" not in self.options.without else []:
            spec, policy = real.spec_of(name, next(self.people.ids)), self.people.last_resort(self.rng)
            self.ask("CreateVm", name=name, spec=spec, host="", policy=policy)
            self.site.spawn(real.client, self.site, self.site.random(name), name)
        time.sleep(5)

    def workers(self) -> list[Any]:
        return [lambda rng, i=i: self.people.worker(rng, f"worker-{i}") for i in range(3)]

    def storms(self) -> bool:
        """Returns whether all has settled."""
        storms = max(1, round(self.options.seconds / self.options.storm))
        return all(self.storm(i, self.options.seconds / storms, i == storms - 1) for i in range(storms))

    def storm(self, number: int, seconds: float, is_last: bool) -> bool:
        actors: list[Any] = [self.faults.strike] * self.options.faults + [self.people.work] * self.options.operators
        if "rollouts" not in self.options.without:
            actors += [self.people.run_rollouts, *self.workers(), self.people.steer_rollouts]
        actors += [lambda rng, vm=vm: self.people.keep_moving(rng, vm) for vm in guests.HOT[: self.site.mix.movers]]
        actors += [self.counter.write, lambda _: self.upgrade(is_last)]
        with self.site.acting(f"actor {number}", actors, seconds):
            if is_last and self.site.mix.ending == "restore" and "restore" not in self.options.without:
                time.sleep(max(0, seconds - 6))
                self.back_up(0)
        if self.site.mix.one_rollout:
            self.finish_rollout(number)
        if calm := self.settle():
            probes.send_bad_requests(self.api, self.rng)
            for _ in range(self.site.mix.rehearsals):
                self.rehearse()
        return calm and (not self.site.mix.rehearsals or self.settle())

    def rehearse(self) -> None:
        """With no fault and no other request: a dry run, and at once the same drain."""
        rng, people = self.rng, self.people
        if rng.random() < 0.5:
            self.ask(*(asked := people.policy(rng))[:1], **asked[1])
        limits = people.drain_limits(rng) | {"wait_for_room": False, "time_limit_ms": rng.choice([0, 0, 6000, 12000])}
        racks = {"racks": rng.sample(sorted(set(RACK.values())), 2)}
        request: Item = dict(selector=rng.choice([people.selector(rng)] * 3 + [racks]), limits=limits)
        request.update(settings={"deadline_ms": 4000, "pause_budget_ms": 300}, overrides={"emergency": False})
        if any("window" in vm.get("policy", {}) for vm in self.api.snapshot(CONTROLLERS[0], "vms") or []):
            limits["time_limit_ms"] = 12000
        dry = self.api.read(rng, "StartDrain", dry_run=True, **request)
        if "reply" not in dry or "reply" not in (drain := self.ask("StartDrain", **request)):
            return
        while unfinished([drain["reply"]]) and now() < dry["t0"] + 45:
            time.sleep(0.2)
            drain = {**drain, **self.api.read(rng, "GetDrain", name=drain["reply"]["name"])}
        facts = dict(request=request, dry=dry["reply"], drain=drain["reply"], vms=self.api.look("vms"))
        self.site.note("rehearsal", t0=dry["t0"], **facts)
        self.ask("UndrainHosts", cordon=drain["reply"]["name"], owner="")
        while self.api.look("going") and now() < dry["t0"] + 60:
            time.sleep(0.3)
        time.sleep(0.7)

    def nothing(self) -> None:
        """An ending that loses no records."""

    def upgrade(self, to_the_end: bool) -> None:
        while self.site.old and (self.site.stormy() or to_the_end):
            time.sleep(self.options.seconds / (len(IP) + 3))
            self.faults.upgrade_next()

    def finish_rollout(self, number: int) -> None:
        with self.site.acting(f"finish {number}", self.workers(), ROLLOUT_ENDS_WITHIN):
            time.sleep(2)
            while (left := unfinished(self.api.look("rollouts"))) and self.site.stormy():
                self.people.push_rollout(self.rng)
                self.people.resume_drains(self.rng)
                self.people.return_hosts(self.rng, False)
                time.sleep(2)
            self.site.storm_ends = now()
        self.site.note("rollout_ended", left=left)

    def unsettled(self) -> list[Any]:
        seen = {}
        for kind in ("vms", "migrations", "drains", "rollouts", "hosts"):
            if (items := self.api.snapshot(self.rng.choice(CONTROLLERS), kind)) is None:
                return ["no answer"]
            seen[kind] = items
        left: list[Any] = [vm for vm in seen["vms"] if vm["state"] != "RUNNING"]
        left += [
            host for host in seen["hosts"] if host["state"] != "UP" or "reserved_slots" in host or "cordons" in host
        ]
        left += unfinished(seen["migrations"] + seen["drains"] + seen["rollouts"])
        wanted = {(vm["name"], vm.get("host"), "running") for vm in seen["vms"]}
        found = {(c["vm"], self.site.names[c["host"]], c.get("state", "")) for c in self.site.find()}
        return left + sorted(wanted ^ found, key=str)

    def settle(self, by_runbook: bool = False) -> bool:
        began, pending = now(), False
        while left := self.unsettled():
            pending |= any(host.get("power", {}).get("cut_pending") for host in self.api.look("hosts"))
            if now() > began + (WITH_A_PENDING_CUT if pending else SETTLES_WITHIN):
                break
            self.people.tidy(self.rng)
            if by_runbook and now() > began + 12:
                self.follow_runbook()
            time.sleep(1)
        facts = dict(left=left, load=os.getloadavg()[0], vms=self.api.look("vms"), hosts=self.api.look("hosts"))
        self.site.note("settled", t0=began, **facts)
        real.read_everything(self.site)
        guests.read_everything(self.site)
        return not left

    def follow_runbook(self) -> None:
        """Its steps for unrecorded copies and missing VMs, and for the old name of a renamed host."""
        for vm in [vm for vm in self.api.look("vms") if vm["state"] == "UNRECORDED"]:
            if "having given the VM up" not in vm["waiting_for"]:
                self.ask("AdoptVm", name=vm["name"], host=vm["host"], etag=vm["etag"])
            elif advice := vm["waiting_for"].split("`")[1:]:
                self.site.baton(*advice[0].split()[1:], "--etag", vm["etag"])
        for vm in self.api.look("vms"):
            if vm["state"] == "MISSING" and not self.site.find(vm=vm["name"]):
                self.ask("RecoverVms", names=[vm["name"]], etags=[vm["etag"]])
        for host in self.api.look("hosts"):
            if host["name"] not in self.site.names.values() and host["state"] != "UP" and not host.get("vms"):
                if self.ask("RemoveHost", name=host["name"], etag=host["etag"])["status"] == "FAILED_PRECONDITION":
                    self.ask("FenceHost", name=host["name"], run=host["run"], etag=host["etag"])

    def back_up(self, number: int) -> bool:
        made = self.site.baton("cluster", "backup", f"{BACKUP}-{number}", *STORE) == 0
        self.ask("RevokeCertificate", name=f"viewer:{THIEVES[number]}")
        return made

    def restore(self) -> None:
        """From the backup of the last storm. Requests from before it then arrive again."""
        if os.path.exists(f"{BACKUP}-0"):
            self.faults.restore(f"{BACKUP}-0")
            time.sleep(8)
            recent = self.people.sent[-60:]
            for change in self.rng.sample(recent, min(25, len(recent))) + self.people.held:
                self.api.send(self.rng, change, 3)
            time.sleep(3)

    @contextlib.contextmanager
    def harmless_storm(self, number: int) -> Iterator[None]:
        """Moves, broken links and dying agents. Nothing ends a VM or changes a setting, so all must stay as it is."""
        self.people.without = (
            "create create_real delete restart stop start repeat label policy bandwidth revoke".split()
        )
        self.faults.without = (
            "power_off kill_vm blackout rack silence retire freeze freeze_vm fence storage absence".split()
        )
        self.people.without += ["batch"]
        if self.site.mix.power_orders:
            self.people.without = [kind for kind in self.people.without if kind not in ("stop", "start")]
        self.people.without += self.options.without
        self.faults.without += self.options.without
        self.people.held.clear()
        with self.site.acting(f"late {number}", [self.faults.strike] * 3 + [self.people.work] * 5, 300):
            time.sleep(5)
            yield
            self.site.storm_ends = now() + 6

    def restores(self) -> None:
        """Each loses the record of a new VM, and a revocation. In the first two, a real guest dies meanwhile.
        The last has no backup, and so loses every record."""
        self.site.note("restoring", stormy=True)
        for i in range(len(THIEVES)):
            with self.harmless_storm(i), contextlib.ExitStack() as locks:
                if self.site.mix.power_orders and real.NAMES:
                    self.ask("StopVm", name=self.rng.choice(real.NAMES), force=True)
                    time.sleep(self.rng.choice([0, 1.5]))
                if self.back_up(i):
                    name, policy = f"vm-{len(guests.NAMES) + i}", {"priority": i + 1, "pause_budget_ms": 280}
                    self.ask("CreateVm", name=name, spec=guests.spec_of(name, next(self.people.ids)), policy=policy)
                    for guest in real.NAMES if self.site.mix.power_orders else []:
                        stopped = (
                            self.api.read(self.rng, "GetVm", name=guest).get("reply", {}).get("state") == "STOPPED"
                        )
                        self.ask("StartVm", name=guest) if stopped else self.ask("StopVm", name=guest, force=True)
                    time.sleep(self.rng.choice([0, 2, 8]))
                    for member in STORES:
                        locks.enter_context(self.faults.locks[member])
                    self.faults.restore(f"{BACKUP}-{i}" if i < len(THIEVES) - 1 else "", real.NAMES[i:2][:1])
            if not self.settle(by_runbook=True):
                break

    def rollbacks(self) -> None:
        """Each puts old disks under every member of the store, and does not tell Baton."""
        self.site.note("restoring", stormy=True)
        for i, thief in enumerate(THIEVES):
            with self.harmless_storm(i), contextlib.ExitStack() as locks:
                for member in STORES:
                    locks.enter_context(self.faults.locks[member])
                with self.faults.rolled_back():
                    time.sleep(8)
                    self.ask("RevokeCertificate", name=f"viewer:{thief}")
                    time.sleep(self.rng.choice([5, 12]))  # Most voters must see a write that the old disks lack.
            if not self.settle(by_runbook=True):
                break

    def renames(self) -> None:
        """Each restarts the agent of a host that has VMs under a new name, often in the middle of a move."""
        self.site.note("restoring", stormy=True)
        for i in range(4):
            with self.harmless_storm(i):
                host = self.faults.aim(self.rng)
                name = f"{host}r{i}"
                with self.faults.locks[host], self.faults.noted("kill", [host]):
                    self.site.kill(host)
                    sh(f"baton certs --dir {TOP}/pki --role host {name}")
                    self.site.note("renamed", node=host, old=self.site.names[host], new=name)
                    self.site.names[host] = name
                    self.site.start(host)
            if not self.settle(by_runbook=True):
                break
