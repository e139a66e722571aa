"""The events of one audit, arranged so that a rule can ask plain questions of them."""

import collections
import math
from dataclasses import dataclass, field

from . import namesakes

CRASHES = ("crash", "power_loss", "old_disk", "empty_disk", "destroy")
# The mistakes with the store after which it lacks changes that it had confirmed.
LOSSES_OF_RECORDS = ("store_rolled_back", "store_restored", "store_created_again")
FINISHED = ("COMPLETED", "RELOCATED", "FAILED", "OUTCOME_LOST")
UNKNOWN_OUTCOMES = ("UNAVAILABLE", "DEADLINE_EXCEEDED")
# Hosts take up to 3 s of silence to notice a fault, and a little longer to find their controller again.
AFTERMATH_S = 5

# Which kind of resource a call answers with, by the end of its name.
_KINDS = {"Migration": "migration", "Drain": "drain", "Vm": "vm", "Host": "host"}


@dataclass(frozen=True)
class Sighting:
    """The API showed `value` to a call that was made at `asked` and returned at `t`."""

    asked: float
    t: float
    value: dict
    controller: int | None = None
    method: str | None = None


@dataclass
class Fault:
    kind: str
    hosts: list
    t: float
    healed: float = math.inf
    vm: str | None = None

    @property
    def of_control_plane(self):
        return self.hosts[0].startswith(("controller", "store"))

    def spares(self, vm):
        """A hung device is a fault of one VM, not of its host."""
        return self.kind == "hang_device" and vm != self.vm

    def overlaps(self, since, until):
        return self.t <= until and self.healed >= since


@dataclass
class Attempt:
    label: str
    vm: str
    migration: str
    source: str
    destination: str
    # By host: when it first told of the attempt, and when it said that it held nothing more of it.
    began: dict = field(default_factory=dict)
    over: dict = field(default_factory=dict)

    @property
    def t(self):
        return min(self.began.values())


class Record:
    def __init__(self, events):
        self._by_kind = collections.defaultdict(list)
        self.of_vm = collections.defaultdict(list)
        self._calls = collections.defaultdict(list)
        # By kind and then by name, in the order of their return.
        self.sightings = {kind: collections.defaultdict(list) for kind in _KINDS.values()}
        self.attempts = {}
        self.attempts_of = collections.defaultdict(list)
        for event in _with_distinct_attempts(sorted(namesakes.tell_apart(events), key=lambda event: event["t"])):
            self._by_kind[event["ev"]].append(event)
            if "vm" in event and event["ev"] != "fault":
                self.of_vm[event["vm"]].append(event)
            if event["ev"] == "call":
                self._on_call(event)
            elif event["ev"] in ("attempt", "attempt_over"):
                self._on_attempt(event)
        healed = {heal["id"]: heal["t"] for heal in self.events("heal")}
        # A host that was destroyed is a fault until the fence is written, which waits until the host is missed.
        fenced = {each["host"]: each["t"] for each in self.events("fenced")}
        for fault in self.events("fault"):
            if fault["kind"] == "destroy" and fault["id"] in healed:
                healed[fault["id"]] = max(healed[fault["id"]], *(fenced.get(host, 0) for host in fault["hosts"]))
        # A wall clock that steps excuses nothing.
        self.faults = [
            Fault(each["kind"], each["hosts"], each["t"], healed.get(each["id"], math.inf), each.get("vm"))
            for each in self.events("fault")
            if each["kind"] != "clock_step"
        ]
        self.lost_records = any(fault.kind in LOSSES_OF_RECORDS for fault in self.faults)
        # A store that forgets a creation refuses its repeat, since the VM is running.
        creations = self.calls("CreateVm") if self.lost_records else self.accepted("CreateVm")
        self.specs = {call["request"]["name"]: call["request"]["spec"] for call in creations}
        self.host_specs = {name: seen[0].value["spec"] for name, seen in self.sightings["host"].items()}
        self.last_look = min((event["t"] for event in self.events("last_look")), default=math.inf)

    def events(self, kind):
        return self._by_kind[kind]

    def calls(self, method, **request):
        """Every try whose request has those fields."""
        return [call for call in self._calls[method] if all(call["request"].get(k) == v for k, v in request.items())]

    def accepted(self, method, **request):
        return [call for call in self.calls(method, **request) if call["status"] == "OK"]

    def first_sent(self, method, **request):
        return min((call["t_call"] for call in self.calls(method, **request)), default=math.inf)

    def first_seen(self, state):
        """The first sighting of each migration in that state, by a call or by a watch."""
        seen = [each for sightings in self.sightings["migration"].values() for each in sightings]
        seen += [Sighting(event["t"], event["t"], event["migration"]) for event in self.events("watched")]
        latest_first = sorted((each for each in seen if each.value["state"] == state), key=lambda each: -each.t)
        return list({each.value["name"]: each for each in latest_first}.values())

    def endings(self):
        return self.first_seen("COMPLETED") + self.first_seen("RELOCATED") + self.first_seen("FAILED")

    def lives(self):
        """Each VM, with its `run` and `stop` events."""
        for vm, events in self.of_vm.items():
            yield vm, [event for event in events if event["ev"] in ("run", "stop")]

    def finally_listed(self, method, key):
        return [
            item for call in self.accepted(method) if call["t_call"] > self.last_look for item in call["answer"][key]
        ]

    def migration(self, name):
        """As it was last seen; None if it never was."""
        seen = self.sightings["migration"].get(name)
        return seen[-1].value if seen else None

    def struck(self, hosts, since, until, kinds=None):
        """The faults that were in force on any of those hosts at some time in between."""
        return [
            fault
            for fault in self.faults
            if fault.overlaps(since, until) and set(fault.hosts) & set(hosts)
            if kinds is None or fault.kind in kinds
        ]

    def struck_vm(self, vm, hosts, since, until):
        return [fault for fault in self.struck(hosts, since, until) if not fault.spares(vm)]

    def crashed(self, host, since, until):
        return any(fault.t >= since for fault in self.struck([host], since, until, CRASHES))

    def control_plane_struck(self, since, until):
        return any(fault.of_control_plane and fault.overlaps(since, until) for fault in self.faults)

    def disturbed(self, hosts, since, until):
        """By a fault of those hosts or of the control plane, or by its aftermath."""
        since -= AFTERMATH_S
        return bool(self.struck(hosts, since, until)) or self.control_plane_struck(since, until)

    def attempt_behind(self, event):
        """The attempt that an arrival, or a stop, belongs to: the last that its host had begun in that role."""
        role = "destination" if event["ev"] == "run" else "source"
        told = [each for each in self.of_vm[event["vm"]] if each["ev"] == "attempt" and each["t"] <= event["t"]]
        labels = [each["attempt"] for each in told if (each["host"], each["role"]) == (event["host"], role)]
        return self.attempts[labels[-1]] if labels else None

    def arrivals(self):
        return [(run, self.attempt_behind(run)) for run in self.events("run") if run["from"] == "migration"]

    def _on_call(self, call):
        self._calls[call["method"]].append(call)
        if call["status"] != "OK" or call["request"].get("dry_run"):
            return
        for kind, value in _resources_in(call):
            name = value["spec"]["name"] if kind == "host" else value["name"]
            seen = Sighting(call["t_call"], call["t"], value, call["controller"], call["method"])
            self.sightings[kind][name].append(seen)

    def _on_attempt(self, event):
        label, host = event["attempt"], event["host"]
        if label not in self.attempts:
            ends = (host, event["peer"]) if event["role"] == "source" else (event["peer"], host)
            self.attempts[label] = Attempt(label, event["vm"], event["migration"], *ends)
            self.attempts_of[event["migration"]].append(self.attempts[label])
        self.attempts[label].began.setdefault(host, event["t"])
        if event["ev"] == "attempt_over":
            self.attempts[label].over.setdefault(host, event["t"])


def _with_distinct_attempts(events):
    """A store that has lost records may give an attempt's number out again. Each later use gets a label of its own."""
    uses, lost_records = collections.defaultdict(list), False
    for event in events:
        lost_records |= event["ev"] == "fault" and event["kind"] in LOSSES_OF_RECORDS
        migrations = uses[event.get("attempt")]
        if event["ev"] == "attempt" and event["migration"] not in migrations and (lost_records or not migrations):
            migrations.append(event["migration"])
        yield {**event, "attempt": f"{event['attempt']}/{len(migrations)}"} if len(migrations) > 1 else event


def _resources_in(call):
    for ending, kind in _KINDS.items():
        if call["method"].endswith(ending):
            yield kind, call["answer"]
        elif call["method"] == f"List{ending}s":
            yield from ((kind, value) for value in call["answer"][f"{kind}s"])
