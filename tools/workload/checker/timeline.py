"""Joins a history's events up into episodes, and answers the questions that span several."""

import collections
import math

from .. import schema
from .episodes import Arrival, Attempt, Drain, Fault, Migration, Pause


class Timeline:
    def __init__(self, plan, events):
        self.plan = plan
        self.workload = plan.workload
        self.events = collections.defaultdict(list)
        self.attempts = {}
        self.pauses = []
        self.drains = {}
        self._drain_of_part = {}
        # By VM: its `run` and `stop` events.
        self.lives = collections.defaultdict(list)
        self.arrivals = collections.defaultdict(list)
        # The guests' clients' `write` and `read` events.
        self.calls = []
        self._sizes = collections.defaultdict(list)
        self._faults = {}
        self._migrations = {}
        self._latest_attempt = {}
        self._open_pause = {}
        # By the id of a `stop` event: the destination whose crash may take that copy.
        self._lost_with = {}
        for event in events:
            self.events[event["ev"]].append(event)
            if handler := getattr(self, f"_on_{event['ev']}", None):
                handler(event)
        self.zero = self.events["start"][0]["t"] if self.events["start"] else 0
        self.last = events[-1]["t"] if events else 0
        # How far apart the clocks of two events may be.
        self.clock_error_s = sum(merged["clock_error_s"] for merged in self.events["merged"])
        self.ran_to_its_end = bool(self.events["end"])
        self.faults = list(self._faults.values())
        self._excusing_faults = [fault for fault in self.faults if fault.kind != "clock_step"]
        self.migrations = [migration for migration in self._migrations.values() if migration.vm]
        self.reported = [migration for migration in self.migrations if migration.report]
        for migration in self.migrations:
            self._find_excuses(migration)
        self._shutdowns = self._find_shutdowns()

    def at(self, t):
        """For a violation's text."""
        return f"at {t - self.zero:.3f} s (t={t:.3f})"

    def host_of(self, vm, t):
        """Where it last began to run."""
        return next((each.host for each in reversed(self.arrivals[vm.name]) if each.t <= t), vm.host.name)

    def crashed_after(self, event):
        """When the host of that event next crashed, if ever, or a drain shut the VM down there. A real guest's paused
        copy is lost too if its destination crashes after it has had the grant, and the guest then restarts."""
        hosts = {event["host"], self._lost_with.get(id(event))}
        crashes = (fault for fault in self.faults if fault.takes_copy(event["vm"], hosts))
        times = [fault.began for fault in crashes] + [
            cut["t"] for cut in self.events["power_cut"] if cut["host"] in hosts
        ]
        times += self._shutdowns[event["vm"], event["host"]]
        return min((t for t in times if t >= event["t"]), default=math.inf)

    def excused_delay_s(self, start, end):
        """How much the faults, wherever they struck, may have added to a wait from `start` to `end`."""
        return sum(fault.excused_delay_s(start - self.clock_error_s, end) for fault in self._excusing_faults)

    def lately_struck(self, nodes, t):
        """Whether a fault of one of those nodes was in force then, or had only just healed."""
        faults = (fault for fault in self._excusing_faults if not fault.hosts.isdisjoint(nodes))
        return any(fault.excused_delay_s(t - self.clock_error_s, t + self.clock_error_s) for fault in faults)

    def unexcused_s(self, start, end):
        return end - start - self.excused_delay_s(start, end)

    def drain_of(self, migration):
        """The drains of an action with `each_host` are parts of one."""
        name = migration.report["drain"]
        return self.drains.get(self._drain_of_part.get(name, name))

    def drained_at(self, drain, vm):
        """When the VM had to be off the drain's hosts.

        A fence empties a host at once, but its VMs take a moment to run elsewhere. A hollow VM's move is known only
        from its report, which may be seen after the drain's end.
        """
        if not drain.over:
            return math.inf
        over = drain.over["t"] + self.clock_error_s
        host = self.host_of(vm, over)
        if host not in drain.hosts:
            return over
        fenced = any(each.kind == "destroy" and host in each.hosts and each.healed <= over for each in self.faults)
        # The runner sees a fence of the service's only a moment later.
        fenced |= bool(self.workload.fence_after_s) and any(each["host"] == host for each in self.events["fenced"])
        if fenced or (vm.hollow and self._was_moving(vm, over)):
            return next((arrival.t for arrival in self.arrivals[vm.name] if arrival.t > over), over)
        return over

    def _was_moving(self, vm, t):
        return any(each.completed and each.started <= t < each.ended for each in self.reported if each.vm is vm)

    def counted_for_guest_loss(self):
        return [
            each
            for each in self.reported
            if each.vm.group.expect == "complete"
            and not (each.vm.group.needs_throttle or each.own_faults or each.vm.hollow or each.is_last_resort)
        ]

    def nonzero_bytes(self, vm, t):
        """As its process last said; failing that, as it booted."""
        sizes = (size["nonzero_bytes"] for size in reversed(self._sizes[vm.name]) if size["t"] <= t)
        return next(sizes, vm.nonzero_bytes)

    def _migration(self, name, vm=None):
        migration = self._migrations.setdefault(name, Migration(name))
        migration.vm = migration.vm or self.plan.vms.get(vm)
        return migration

    def _find_shutdowns(self) -> dict[tuple[str, str], list[float]]:
        """By VM and host. Only a drain's restart excuses one."""
        times = collections.defaultdict(list)
        for migration in self.reported:
            if migration.method != "restart":
                continue
            place = (migration.vm.name, migration.report["source"])
            began = migration.started - self.clock_error_s
            seen = (each for each in self.events["shut_down"] if (each["vm"], each["host"]) == place)
            times[place] += [each["t"] for each in seen if each["t"] >= began]
            # An agent that was killed could not say when.
            if any(fault.kind == "kill" and place[1] in fault.hosts for fault in migration.own_faults):
                times[place].append(began)
        return times

    def _find_excuses(self, migration):
        pairs = {(attempt.source, attempt.destination) for attempt in migration.attempts}
        if report := migration.report:
            pairs.add((report["source"], report["destination"]))
            drain = self.drain_of(migration)
            migration.cancelled |= bool(drain) and drain.undrained <= migration.ended
        started, ended = migration.started - self.clock_error_s, migration.ended + self.clock_error_s
        own = [each for each in self._excusing_faults if any(each.hits(migration.vm.name, *pair) for pair in pairs)]
        migration.own_faults = [fault for fault in own if fault.overlaps(started, ended)]
        for pause in migration.pauses:
            pause.own_faults = [fault for fault in own if pause.felt(fault, self.clock_error_s)]

    def _on_fault(self, event):
        self._faults[event["id"]] = Fault(event["kind"], set(event["hosts"]), event.get("vm"), event["t"])
        if event["kind"] in schema.DEATHS:
            for attempt in self._latest_attempt.values():
                if attempt.source in event["hosts"] or attempt.destination in event["hosts"]:
                    attempt.streaming_until = attempt.streaming_until or event["t"]

    def _on_heal(self, event):
        self._faults[event["id"]].healed = event["t"]

    def _on_fenced(self, event):
        for fault in self._faults.values():
            if fault.kind == "destroy" and event["host"] in fault.hosts:
                fault.fenced = event["t"]

    def _on_attempt(self, event):
        label = event["attempt"]
        if label not in self.attempts:
            migration = self._migration(event["migration"], event["vm"])
            ends = (event["host"], event["peer"]) if event["role"] == "source" else (event["peer"], event["host"])
            self.attempts[label] = Attempt(label, migration, *ends, event["t"])
            migration.attempts.append(self.attempts[label])
        attempt = self.attempts[label]
        if event["phase"] == "cleanup":
            attempt.streaming_until = attempt.streaming_until or event["t"]
        elif event["role"] == "source":
            self._latest_attempt[event["vm"]] = attempt
            if event["phase"] == "precopy":
                attempt.streaming_from = attempt.streaming_from or event["t"]

    def _on_attempt_over(self, event):
        if attempt := self.attempts.get(event["attempt"]):
            attempt.streaming_until = attempt.streaming_until or event["t"]
            if event["host"] == attempt.source:
                attempt.sent_bytes += event["sent_bytes"] - event.get("saved_bytes", 0)

    def _on_throttled(self, event):
        if attempt := self.attempts.get(event["attempt"]):
            attempt.migration.throttled_ms += event["lost_ms"]

    def _on_stop(self, event):
        self.lives[event["vm"]].append(event)
        if event["vm"] not in self._open_pause:
            pause = self._open_pause[event["vm"]] = Pause(event, self._latest_attempt.get(event["vm"]))
            self.pauses.append(pause)
            if pause.attempt:
                pause.attempt.migration.pauses.append(pause)

    def _on_run(self, event):
        self.lives[event["vm"]].append(event)
        self.arrivals[event["vm"]].append(Arrival(event["t_all"], event["host"]))
        if pause := self._open_pause.pop(event["vm"], None):
            pause.run = event
            if event["from"] == "restart" and pause.attempt and self._was_granted(pause.attempt):
                self._lost_with[id(pause.stop)] = pause.attempt.destination

    def _was_granted(self, attempt: Attempt) -> bool:
        granted = (attempt.label, "destination", "handover")
        return any((each["attempt"], each["role"], each["phase"]) == granted for each in self.events["attempt"])

    def _on_hollow_run(self, event):
        """No report tells of a recovery on another host, which follows a fence."""
        vm = self.plan.vms.get(event["vm"])
        if vm and event["from"] != "migration" and event["host"] != self.host_of(vm, event["t"]):
            self.arrivals[event["vm"]].append(Arrival(event["t"], event["host"]))

    def _on_report(self, event):
        # The VM that is created after a restore is in no plan, and may land on a host just before that is drained.
        if event["vm"] not in self.plan.vms:
            return
        migration = self._migration(event["migration"], event["vm"])
        migration.report = event
        if migration.vm.hollow and migration.completed:
            self.arrivals[event["vm"]].append(Arrival(event["t"], event["destination"]))

    def _on_write(self, event):
        self.calls.append(event)

    _on_read = _on_write

    def _on_size(self, event):
        self._sizes[event["vm"]].append(event)

    def _on_cancel(self, event):
        self._migration(event["migration"]).cancelled |= event["accepted"]

    def _on_retune(self, event):
        if event["accepted"]:
            self._migration(event["migration"]).retunes.append(event)

    def _on_drain(self, event):
        name, last_asked = event["drain"], event.get("t_all", event["t"])
        self.drains[name] = Drain(name, set(event["hosts"]), event["t"], event["at_s"], last_asked)
        self._drain_of_part |= dict.fromkeys(event.get("parts", ()), name)

    def _on_drain_over(self, event):
        self.drains[event["drain"]].over = event

    def _on_undrain(self, event):
        for drain in self.drains.values():
            if drain.hosts.intersection(event["hosts"]):
                drain.undrained = min(drain.undrained, event["t"])
