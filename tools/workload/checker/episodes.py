"""The things that rules speak of: faults, attempts, pauses, migrations, drains and arrivals."""

import math
from dataclasses import dataclass, field

from .. import schema
from ..plan import Vm

# What a fault excuses (workloads/README.md): a pause that began this soon after it healed, and this much more delay
# than its own length.
_PAUSE_AFTERMATH_S = 1.0
_DELAY_AFTERMATH_S = 10.0


@dataclass
class Fault:
    kind: str
    hosts: set
    vm: str | None
    began: float
    healed: float = math.inf
    # When the service accepted the fence that heals a `destroy`.
    fenced: float = -math.inf

    @property
    def ended(self):
        return max(self.healed, self.fenced)

    def overlaps(self, start, end):
        return self.began <= end and start <= self.ended

    def excused_delay_s(self, start, end):
        """How much it may have added to a wait from `start` to `end`."""
        felt = self.overlaps(start - _DELAY_AFTERMATH_S, end)
        return self.ended - self.began + _DELAY_AFTERMATH_S if felt else 0

    def takes_copy(self, vm, hosts):
        """Whether it ends whatever copy of that VM one of those hosts has."""
        fatal = self.kind in schema.CRASHES or (self.kind in schema.GUEST_KILLS and vm == self.vm)
        return fatal and not self.hosts.isdisjoint(hosts)

    def hits(self, vm, source, destination):
        """Whether it is on the hosts or links of a migration between those two."""
        if self.kind == "corrupt":
            return vm == self.vm
        if self.kind in schema.PROCESS_FAULTS and vm != self.vm:
            return False
        if self.kind in schema.PAIR_FAULTS:
            return {source, destination} == self.hosts
        return source in self.hosts or destination in self.hosts


@dataclass
class Attempt:
    label: str
    migration: "Migration"
    source: str
    destination: str
    began: float
    # While it had a destination VM and an open stream.
    streaming_from: float | None = None
    streaming_until: float | None = None
    # After compression.
    sent_bytes: int = 0


@dataclass
class Pause:
    stop: dict
    attempt: Attempt | None
    # The `run` that ended it.
    run: dict | None = None
    # The faults of its migration's own hosts or links that excuse it.
    own_faults: list = field(default_factory=list)

    @property
    def ms(self):
        return (self.run["t_all"] - self.stop["t"]) * 1000

    def felt(self, fault, clock_error_s):
        end = self.run["t_all"] if self.run else math.inf
        return fault.overlaps(self.stop["t"] - _PAUSE_AFTERMATH_S - clock_error_s, end + clock_error_s)

    @property
    def undone(self):
        return self.run["from"] == "resume"

    @property
    def is_long(self) -> bool:
        return self.attempt is not None and self.attempt.migration.method == "long_pause"

    @property
    def moved(self):
        return bool(self.run) and self.run["from"] == "migration"


@dataclass
class Migration:
    name: str
    vm: Vm | None = None
    report: dict | None = None
    attempts: list = field(default_factory=list)
    pauses: list = field(default_factory=list)
    throttled_ms: float = 0
    retunes: list = field(default_factory=list)
    cancelled: bool = False
    # The faults that hit its own hosts or links during its life.
    own_faults: list = field(default_factory=list)

    def __str__(self):
        return f"{self.name} of {self.vm.name}"

    @property
    def started(self):
        """When it left the queue: the service's word, unless a host was already at work on it."""
        return min([attempt.began for attempt in self.attempts] + ([self.report["t_started"]] if self.report else []))

    @property
    def left_the_queue(self):
        """By the service's word, or by a host's."""
        return bool(self.attempts or self.report["attempts"])

    @property
    def ended(self):
        return self.report["t"] if self.report else math.inf

    @property
    def took_s(self):
        return self.ended - self.started

    @property
    def completed(self):
        return bool(self.report) and self.report["state"] == "completed"

    @property
    def relocated(self) -> bool:
        return bool(self.report) and self.report["state"] == "relocated"

    @property
    def drain(self) -> str:
        return str(self.report["drain"] or "") if self.report else ""

    @property
    def method(self) -> str:
        return str(self.report.get("method", "live")) if self.report else "live"

    @property
    def is_last_resort(self) -> bool:
        return self.method != "live"

    @property
    def may_end_either_way(self):
        return self.cancelled or bool(self.retunes or self.own_faults)

    @property
    def guest_lost_ms(self):
        return self.throttled_ms + sum(pause.ms for pause in self.pauses if pause.run)


@dataclass
class Drain:
    name: str
    hosts: set
    asked: float
    at_s: float
    # When its last host was asked for.
    last_asked: float
    # Its `drain_over` event.
    over: dict | None = None
    # When the first of its hosts was undrained.
    undrained: float = math.inf


@dataclass
class Arrival:
    """A VM began to run on a host. For a hollow VM, this is its report."""

    t: float
    host: str
