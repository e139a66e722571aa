"""Two operators and a rollout's workers. They tell only the truth, but their calls come late, twice and at once."""

import itertools
import time
from random import Random
from time import monotonic as now

from . import Item, real
from .api import Api
from .faults import Faults
from .guests import HOT, LARGE, NAMES, STIFF, spec_of
from .record import UNKNOWN
from .site import CONTROLLERS, HOSTS, RACK, SUSPECTS, Site

WEIGHTS = dict(create=5, delete=2, migrate=9, cancel=2, retune=2, drain=1.5, steer_drain=2, cordon=1, lift=5, label=3)
WEIGHTS.update(policy=6, restart=3, bandwidth=1, dry_run=1, repeat=3, intrude=0.3, reserve=0.5)
WEIGHTS.update(stop=1.2, start=6, move_real=9, create_real=2, revoke=1.5, set_spec=0)
WEIGHTS.update(ambush=2, veto=1.5, migrate_large=0, batch=0.5)
OPERATORS = ["operator-ann", "operator-bob"]
OVER = ("COMPLETED", "FAILED", "RELOCATED", "OUTCOME_LOST", "FINISHED", "INCOMPLETE", "CANCELLED", "EXPIRED")
RACKS = sorted(set(RACK.values()))
LEASE_S = 2.5
REAL_REQUESTS = ["stop", "start", "move_real", "create_real", "set_spec"]


def unfinished(items: list[Item]) -> list[Item]:
    return [item for item in items if item["state"] not in OVER]


def window(is_open: bool) -> Item:
    """An hour from half an hour ago, or from this time tomorrow."""
    day = time.gmtime()
    minute = day.tm_wday * 1440 + day.tm_hour * 60 + day.tm_min
    return {"start_minute": (minute + (-30 if is_open else 1440)) % 10080, "minutes": 60 if is_open else 59}


class Operators:
    def __init__(self, site: Site, api: Api, without: list[str], faults: Faults) -> None:
        self.site, self.api, self.without, self.faults = site, api, without, faults
        self.ids, self.values = itertools.count(1), itertools.count(1)
        self.sent: list[Item | None] = []
        self.held: list[Item | None] = []  # Decided on, and to be sent late.
        self.names = NAMES[1:] if site.mix.one_rollout else NAMES  # vm-0 can never move.
        self.names = self.names + STIFF * site.mix.last_resorts

    def work(self, rng: Random) -> None:
        who, without = rng.choice(OPERATORS), self.without + ([] if real.NAMES else REAL_REQUESTS)
        kinds = {kind: weight for kind, weight in (WEIGHTS | self.site.mix.requests).items() if kind not in without}
        while self.site.stormy():
            time.sleep(rng.uniform(0, 0.9))
            if sum("cordons" in host for host in self.api.look("hosts")) > 3 and rng.random() < 0.5:
                self.give_a_host_back(rng)
            elif self.held and rng.random() < 0.08:
                self.send(rng, self.held.pop(0) if self.held else None)
            elif asked := getattr(self, rng.choices(list(kinds), list(kinds.values()))[0])(rng):
                change = self.api.prepare(rng, who, asked[0], **asked[1])
                self.held.append(change) if rng.random() < 0.1 else self.send(rng, change)

    def send(self, rng: Random, change: Item | None) -> None:
        self.api.send(rng, change)
        self.sent += [change] * bool(change)

    def give_a_host_back(self, rng: Random) -> None:
        """A fleet that is mostly cordoned moves nothing."""
        for host in rng.sample(hosts := [h for h in self.api.look("hosts") if "cordons" in h], min(1, len(hosts))):
            for owner in sorted({c["owner"] for c in host["cordons"] if c["owner"].startswith("operator")}):
                request = dict(selector={"hosts": [host["name"]]}, owner=owner)
                self.send(rng, self.api.prepare(rng, rng.choice(OPERATORS), "UncordonHosts", **request))

    def repeat(self, rng: Random) -> None:
        if self.sent:
            self.api.send(rng, rng.choice(self.sent), 1)

    def intrude(self, rng: Random) -> None:
        self.api.change(rng, "viewer-eve", *(asked := self.label(rng))[:1], **asked[1])

    def vm(self, rng: Random) -> str:
        """By Zipf's law, in an order that the seed decides."""
        names = sorted({str(vm["name"]) for vm in self.api.look("vms")} or NAMES)
        names.sort(key=lambda name: self.site.random(name).random())
        return rng.choices(names, [1 / rank for rank in range(1, len(names) + 1)])[0]

    def selector(self, rng: Random) -> Item:
        others: list[Item] = [
            {"racks": [rng.choice(RACKS)]},
            {"labels": {"wave": "a"}},
            {"hosts": rng.sample(HOSTS, 2)},
        ]
        return rng.choice([{"hosts": [rng.choice(HOSTS)]}] * 5 + others)

    def settings(self, rng: Random) -> Item:
        settings = {
            "deadline_ms": rng.choice([4000, 12000, 25000]),
            "pause_budget_ms": rng.choice([100, 300, 300, 900]),
        }
        return {**settings, **rng.choice([{}, {}, {"max_throttle_percent": 0}, {"max_guest_loss_ms": 5000}])}

    def overrides(self, rng: Random) -> Item:
        return {"budget": rng.random() < 0.1, "emergency": rng.random() < 0.15}

    def any_policy(self, rng: Random, chance: float) -> Item:
        parts: list[Item] = [
            {"group": rng.choice(["g-a", "g-b", "g-c"]), "spread": rng.choice(["HOSTS", "RACKS"])},
            {"pause_budget_ms": rng.randrange(120, 290)},
            {"max_guest_loss_ms": rng.randrange(700, 2000)},
            {"priority": next(self.values) % 1000 + 1},
            {"notice_ms": rng.randrange(3000, 6000)} if rng.random() < 0.5 else {"notice_ms": 0},
            {"window": window(rng.random() < 0.6 or self.site.mix.one_rollout)}
            if rng.random() < 0.3
            else {"window": None},
        ]
        chosen = [part for part in parts if rng.random() < chance] or parts[:1]
        return {field: value for part in chosen for field, value in part.items()} | self.last_resort(rng)

    def last_resort(self, rng: Random) -> Item:
        if not self.site.mix.last_resorts:
            return {}
        choice = rng.choice(["PAUSE", "PAUSE", "RESTART", "RESTART", None])
        notice = rng.choice([0, rng.randrange(3000, 6000)]) * (choice == "RESTART")
        pause = rng.randrange(3000, 6000) * (choice == "PAUSE")
        return {"when_stuck": choice, "longest_pause_ms": pause, "restart_notice_ms": notice}

    def create(self, rng: Random) -> tuple[str, Item]:
        taken = {vm["name"] for vm in self.api.look("vms") if vm["state"] != "DELETING"}
        name = rng.choice(sorted(set(self.names) - taken) or self.names)
        spec, host = spec_of(name, next(self.ids)), rng.choice(["", "", rng.choice(HOSTS)])
        return "CreateVm", dict(name=name, spec=spec, host=host, policy=self.any_policy(rng, 0.35))

    def create_real(self, rng: Random) -> tuple[str, Item] | None:
        if free := sorted(set(real.NAMES) - {vm["name"] for vm in self.api.look("vms")}):
            return "CreateVm", dict(name=free[0], spec=real.spec_of(free[0], next(self.ids)), host="", policy={})
        return None

    def stop(self, rng: Random) -> tuple[str, Item]:
        moving = [vm["name"] for vm in self.api.look("vms") if vm["name"] in real.NAMES and "migration" in vm]
        return "StopVm", dict(name=rng.choice(moving or real.NAMES), force=rng.random() < 0.4)

    def start(self, rng: Random) -> tuple[str, Item] | None:
        if stopped := [vm["name"] for vm in self.api.look("vms") if vm["state"] == "STOPPED"]:
            return "StartVm", dict(name=rng.choice(stopped))
        return None

    def set_spec(self, rng: Random) -> tuple[str, Item]:
        stopped = [vm["name"] for vm in self.api.look("vms") if vm["state"] == "STOPPED"]
        spec = {"qemu": {"vcpus": rng.randint(1, 2)}}
        return "SetVmSpec", dict(name=rng.choice(stopped or real.NAMES), fields=["vcpus"], spec=spec)

    def move_real(self, rng: Random) -> tuple[str, Item]:
        return "StartMigration", dict(self.migrate(rng)[1], vm=rng.choice(real.NAMES))

    def delete(self, rng: Random) -> tuple[str, Item]:
        return "DeleteVm", dict(name=rng.choice([self.vm(rng)] * 3 + NAMES[:1]))

    def migrate(self, rng: Random) -> tuple[str, Item]:
        request = dict(vm=self.vm(rng), destination=rng.choice(["", rng.choice(HOSTS)]), priority=rng.randint(-5, 5))
        return "StartMigration", dict(request, settings=self.settings(rng), overrides=self.overrides(rng))

    def one_of(self, rng: Random, kind: str) -> str:
        items = self.api.look(kind) + (self.api.look("going") if kind == "migrations" else [])
        return str(rng.choice(rng.choice([unfinished(items)] * 5 + [items]) or items or [{"name": "none"}])["name"])

    def cancel(self, rng: Random) -> tuple[str, Item]:
        return "CancelMigration", dict(name=self.one_of(rng, "migrations"))

    def retune(self, rng: Random) -> tuple[str, Item]:
        settings = dict([rng.choice(sorted(self.settings(rng).items()))])
        name = self.one_of(rng, "migrations")
        return "UpdateMigration", dict(name=name, settings=settings, overrides=self.overrides(rng))

    def drain(self, rng: Random) -> tuple[str, Item]:
        request = dict(selector=self.selector(rng), limits=self.drain_limits(rng), settings=self.settings(rng))
        stiff = [vm["host"] for vm in self.api.look("vms") if vm["name"] in STIFF and "host" in vm]
        if stiff and rng.random() < 0.5:
            request["selector"] = {"hosts": [rng.choice(stiff)]}
        return "StartDrain", dict(request, overrides=self.overrides(rng))

    def cap(self, rng: Random) -> int:
        rates = [3e6, 5e6, 9e6] if self.site.mix.low_caps else [20e6, 30e6, 90e6]
        return int(rng.choice(rates)) + next(self.values)

    def drain_limits(self, rng: Random) -> Item:
        parts: list[Item] = [{"parallel": rng.randint(1, 3)}, {"per_host": 1}, {"per_rack": rng.randint(1, 2)}]
        parts += [{"at_once": True}, {"wait_for_room": True}, {"time_limit_ms": 3000}]
        limits = {key: value for part in parts if rng.random() < 0.22 for key, value in part.items()}
        capped = rng.random() < (0.7 if self.site.mix.low_caps else 0.15)
        return limits | ({"cap_bytes_per_s": self.cap(rng)} if capped else {})

    def migrate_large(self, rng: Random) -> tuple[str, Item]:
        request = dict(self.migrate(rng)[1], vm=rng.choice(sorted(LARGE)))
        return "StartMigration", dict(request, settings={"deadline_ms": 25000, "pause_budget_ms": 300})

    def batch(self, rng: Random) -> None:
        """CreateVms. Each part is recorded as a try of a CreateVm of unknown outcome, and then asked about by its key."""
        asked = [self.api.prepare(rng, OPERATORS[0], "CreateVm", **self.create(rng)[1]) for _ in range(3)]
        if len(parts := [part for part in asked if part]) == len(asked):
            controller = rng.choice(CONTROLLERS)
            for part in parts:
                self.site.note("call", controller=controller, status="UNKNOWN", **part)
            event = self.api.call(controller, "CreateVms", {"vms": [p["request"] for p in parts]}, 3, ev="batch")
            statuses = [self.api.send(rng, part)["status"] for part in parts]
            self.site.note("batch_outcome", t0=event["t0"], status=event["status"], parts=statuses)

    def arriving(self, rng: Random) -> Item:
        """A copy that is arriving now, by preference a slow one."""
        for _ in range(40):
            if copies := [copy for copy in self.site.find(state="incoming") if copy["vm"] != "vm-0"]:
                return rng.choice([copy for copy in copies if copy["vm"] not in HOT] or copies)
            time.sleep(0.02)
        return {}

    def ambush(self, rng: Random) -> None:
        """Cordons the host that a VM is arriving on, for a few seconds."""
        if copy := self.arriving(rng):
            request = dict(selector={"hosts": [self.site.names[copy["host"]]]}, reason="ambush")
            if name := self.api.change(rng, OPERATORS[1], "CordonHosts", **request).get("reply", {}).get("name"):
                self.site.spawn(self.lift_later, Random(rng.random()), name)

    def lift_later(self, rng: Random, name: str) -> None:
        time.sleep(rng.uniform(2, 4))
        self.api.change(rng, OPERATORS[1], "UncordonHosts", cordon=name, owner="")

    def veto(self, rng: Random) -> tuple[str, Item] | None:
        """Cancels a migration whose VM is arriving."""
        vm = self.arriving(rng).get("vm")
        names = [m["name"] for m in self.api.look("going") if m["vm"] == vm]
        return ("CancelMigration", dict(name=names[-1])) if names else None

    def keep_moving(self, rng: Random, vm: str) -> None:
        while self.site.stormy():
            settings = {
                "deadline_ms": 12000 if vm in real.NAMES else 4000,
                "pause_budget_ms": 900 if vm in real.NAMES else 300,
            }
            request = dict(vm=vm, destination=rng.choice(["", "", rng.choice(HOSTS)]), priority=5, settings=settings)
            overrides = {"budget": False, "emergency": True}
            change = self.api.prepare(rng, OPERATORS[0], "StartMigration", overrides=overrides, **request)
            event = self.api.call(rng.choice(CONTROLLERS), patience=0.7, **change) if change else {"status": ""}
            if event["status"] in UNKNOWN:
                event = self.api.send(rng, change)
            name = event.get("reply", {}).get("name")
            time.sleep(0.1 if name else 0.25)
            while name and self.site.stormy():
                shown = self.api.read(rng, "GetMigration", name=name).get("reply", {"state": "FAILED"})
                name = shown["state"] in ("QUEUED", "RUNNING") and name
                time.sleep(0.05 * bool(name))

    def dry_run(self, rng: Random) -> None:
        self.api.read(rng, "StartDrain", selector=self.selector(rng), dry_run=True)
        self.api.read(rng, "StartRollout", name="dry", all_hosts=True, limits={"max_hosts": 2}, dry_run=True)

    def steer_drain(self, rng: Random) -> tuple[str, Item]:
        method = rng.choice(["PauseDrain", "ResumeDrain", "ResumeDrain", "CancelDrain", "UpdateDrain", "UpdateDrain"])
        changes = [
            {"cap_bytes_per_s": self.cap(rng)},
            {rng.choice(["parallel", "per_host", "per_rack"]): rng.randint(0, 2)},
        ]
        return method, dict(name=self.one_of(rng, "drains"), **(rng.choice(changes) if method == "UpdateDrain" else {}))

    def cordon(self, rng: Random) -> tuple[str, Item]:
        return "CordonHosts", dict(selector=self.selector(rng), reason="work")

    def lift(self, rng: Random) -> tuple[str, Item] | None:
        cordons = [(host, c) for host in self.api.look("hosts") for c in host.get("cordons", [])]
        cordons = [each for each in cordons if each[1]["owner"].startswith("operator")]
        if cordons and (len(cordons) > 1 or rng.random() < 0.3):
            host, cordon = rng.choice(cordons)
            how = rng.choice([{"cordon": cordon["name"]}, {"selector": {"hosts": [host["name"]]}}])
            method = rng.choice(["UncordonHosts", "UncordonHosts", "UndrainHosts"])
            return method, dict(how, owner=rng.choice([cordon["owner"], cordon["owner"], ""]))
        return None

    def label(self, rng: Random) -> tuple[str, Item]:
        what: list[Item] = [{"set": {"mark": str(next(self.values))}}] * 3 + [
            {"set": {"wave": "a"}},
            {"remove": ["wave", "mark"]},
        ]
        request = dict(selector={"hosts": rng.sample(HOSTS, rng.choice([1, 2]))}, **rng.choice(what))
        if "pool" not in self.without and rng.random() < 0.15:
            what = [{"set": {"pool": "b"}}] + [{"remove": ["pool"]}] * 3
            request = dict(selector={"hosts": HOSTS[2:4]}, **rng.choice(what))
        return "SetHostLabels", request

    def policy(self, rng: Random) -> tuple[str, Item]:
        policy = self.any_policy(rng, 0.2)
        return "SetVmPolicy", dict(name=self.vm(rng), fields=list(policy), policy=policy if rng.random() < 0.8 else {})

    def restart(self, rng: Random) -> tuple[str, Item]:
        return "RestartVm", dict(name=self.vm(rng), elsewhere=rng.random() < 0.5)

    def bandwidth(self, rng: Random) -> tuple[str, Item]:
        cap = {"cap_bytes_per_s": self.cap(rng)}
        if rng.random() < 0.3:
            return "SetRackBandwidth", dict(racks=[rng.choice(RACKS)], bandwidth=cap)
        return "SetHostBandwidth", dict(selector={"hosts": [rng.choice(HOSTS)]}, bandwidth=cap)

    def reserve(self, rng: Random) -> tuple[str, Item]:
        return "SetFencing", dict(policy={"reserve_percent": rng.choice([0, 0, 10, 25])})

    def revoke(self, rng: Random) -> tuple[str, Item]:
        return rng.choice(["RevokeCertificate", "LiftRevocation"]), dict(name=f"viewer:{rng.choice(SUSPECTS)}")

    def push_rollout(self, rng: Random) -> None:
        """Starts a rollout of every host if there is none, and has the present one try its blocked hosts again."""
        if current := unfinished(self.api.look("rollouts")):
            if current[0]["state"] != "RUNNING" or "blocked" in current[0].get("counts", {}):
                self.api.change(rng, OPERATORS[0], "ResumeRollout", name=current[0]["name"])
        else:
            settings = {"deadline_ms": 40000, "pause_budget_ms": 300, "max_guest_loss_ms": 15000}
            request = dict(all_hosts=True, limits={"max_hosts": 2, "max_failures": 2}, settings=settings)
            request.update(name=f"r-{next(self.values):05}", overrides={"budget": True})
            self.api.change(rng, OPERATORS[0], "StartRollout", **request)

    def run_rollouts(self, rng: Random) -> None:
        while self.site.stormy():
            who, current = rng.choice(OPERATORS), unfinished(self.api.look("rollouts"))
            if self.site.mix.one_rollout:
                self.push_rollout(rng)
            elif current:
                running = current[0]["state"] == "RUNNING"
                methods = ["PauseRollout", "ResumeRollout", "CancelRollout", None]
                if method := rng.choices(methods, [1, 2, 0.4, 5] if running else [0.3, 4, 0.4, 1])[0]:
                    change = self.api.prepare(rng, who, method, name=current[0]["name"])
                    self.held.append(change) if rng.random() < 0.1 else self.send(rng, change)
            else:
                some: list[Item] = [
                    {"racks": rng.sample(RACKS, 2)},
                    {"labels": {"wave": "a"}},
                    {"hosts": rng.sample(HOSTS, 2)},
                ]
                request: Item = rng.choice([{"all_hosts": True}, *({"selector": each} for each in some)])
                limits = dict(max_hosts=rng.randint(1, 3), max_per_rack=rng.randint(0, 1))
                limits.update(reserve_percent=rng.choice([0, 0, 20, 30]), max_failures=rng.randint(1, 2))
                request.update(limits=limits, settings=self.settings(rng), overrides=self.overrides(rng))
                self.send(rng, self.api.prepare(rng, who, "StartRollout", name=f"r-{next(self.values):05}", **request))
            time.sleep(rng.uniform(0.5, 2.5))

    def steer_rollouts(self, rng: Random) -> None:
        """Widens a rollout's window, and narrows it while hosts are being begun, or once they have been."""
        while self.site.stormy():
            for most, pause in [(rng.randint(2, 3), rng.choice([0, 0.05, 2])), (1, rng.uniform(2, 8))]:
                lacks_the_call = set(CONTROLLERS) & set(self.site.old)
                for rollout in unfinished([] if lacks_the_call else self.api.look("rollouts")):
                    request = dict(name=rollout["name"], max_hosts=most)
                    change = self.api.prepare(rng, rng.choice(OPERATORS), "UpdateRollout", **request)
                    self.held.append(change) if rng.random() < 0.1 else self.send(rng, change)
                time.sleep(min(pause, max(0, self.site.storm_ends - now())))

    def worker(self, rng: Random, name: str) -> None:
        """It renews its lease for a while, may reboot the host, and then reports, reports too late, or is gone."""
        while self.site.stormy():
            time.sleep(rng.uniform(0.1, 0.6))
            for rollout in [each["name"] for each in unfinished(self.api.look("rollouts"))]:
                began, who = now(), OPERATORS[0]
                request = dict(rollout=rollout, worker=name, lease_ms=int(LEASE_S * 1000))
                taken = self.api.change(rng, who, "TakeRolloutHost", **request)
                if not (host := taken.get("reply", {}).get("host")):
                    continue
                lease = dict(rollout=rollout, host=host, lease=taken["reply"]["lease"])
                until, ends = began + LEASE_S, now() + rng.choice([0, 0.5, 2, 5])
                reboots = "reboot" not in self.without and now() < until - 1 and rng.random() < 0.4
                reboot = self.site.spawn(self.faults.reboot, host) if reboots else None
                while (now() < ends or reboot and reboot.is_alive()) and now() < until:
                    time.sleep(rng.uniform(0.2, 1))
                    renewal = self.api.call(rng.choice(CONTROLLERS), "RenewRolloutLease", lease, 0.6)
                    until = renewal["t0"] + LEASE_S if renewal["status"] == "OK" else until
                if (ending := rng.choice(["report"] * 6 + ["late", "gone"])) != "report":
                    time.sleep(max(0, until - now()) + rng.uniform(0, 0.5))
                self.site.note("lease", t0=taken["t1"], t1=min(until, now()), asked=began, worker=name, **lease)
                if ending != "gone":
                    state = rng.choice(["DONE"] * 7 + ["FAILED"])
                    self.send(rng, self.api.prepare(rng, who, "ReportRolloutHost", state=state, reason="", **lease))
            if rng.random() < 0.05:
                self.return_hosts(rng, False)

    def return_hosts(self, rng: Random, all_of_them: bool) -> None:
        """Reports done the hosts that have failed, and those that a worker has left in a rollout which is over."""
        for rollout in self.api.look("rollouts"):
            states = ["FAILED"] + ["READY"] * (all_of_them or rollout["state"] in OVER)
            if any(rollout.get("counts", {}).get(state.lower()) for state in states):
                listed = self.api.read(rng, "ListRolloutHosts", rollout=rollout["name"], states=states)
                for host in listed.get("reply", {}).get("hosts", []):
                    request = dict(rollout=rollout["name"], host=host["name"], state="DONE")
                    self.api.change(rng, OPERATORS[0], "ReportRolloutHost", **request)

    def resume_drains(self, rng: Random) -> None:
        for drain in self.api.look("drains"):
            if drain["state"] == "PAUSED":
                self.api.change(rng, OPERATORS[0], "ResumeDrain", name=drain["name"])

    def tidy(self, rng: Random) -> None:
        """Takes away whatever operators have asked for that would keep work waiting."""
        ask = lambda method, **request: self.api.change(rng, OPERATORS[0], method, **request)  # noqa: E731
        for vm in self.api.look("vms"):
            if vm["state"] == "STOPPED":
                ask("StartVm", name=vm["name"])
            if vm.get("policy", {}).get("window", {}).get("minutes") == 59:
                ask("SetVmPolicy", name=vm["name"], fields=["window"])
        for rollout in unfinished(self.api.look("rollouts")):
            ask("CancelRollout", name=rollout["name"])
        self.return_hosts(rng, True)
        self.resume_drains(rng)
        busy = {d["name"] for d in unfinished(self.api.look("drains")) if not d.get("limits", {}).get("wait_for_room")}
        for host in self.api.look("hosts"):
            if "pool" in host.get("labels", {}):
                ask("SetHostLabels", selector={"hosts": [host["name"]]}, remove=["pool"])
            for cordon in host.get("cordons", []):
                if cordon["owner"].startswith("operator") and cordon["name"] not in busy:
                    ask("UncordonHosts", cordon=cordon["name"], owner=cordon["owner"])
