"""What is happening on the hosts right now, from the events that their own processes write."""

import asyncio
import collections
from dataclasses import dataclass, field

from ..history import Tail

POLL_S = 0.01


@dataclass(eq=False)
class Attempt:
    label: str
    vm: str
    migration: str
    source: str
    destination: str
    # By host: when it first told of the attempt, and the last phase that it entered.
    began: dict = field(default_factory=dict)
    phases: dict = field(default_factory=dict)
    # The hosts that still hold something of it.
    holders: set = field(default_factory=set)


class Tracker:
    def __init__(self, history_path, offset=0, plan=None):
        self._plan = plan
        self._tail = Tail(history_path, ("run", "stop", "attempt", "attempt_over"), offset)
        self._attempts = {}
        # For each VM, the host that last began to run it.
        self.host_of = {}
        self.running = set()
        self.attempts_of = collections.defaultdict(list)
        # By host: the attempts that it holds something of, by label.
        self.open_on = collections.defaultdict(dict)

    async def follow(self):
        while True:
            self.catch_up()
            await asyncio.sleep(POLL_S)

    def catch_up(self):
        for event in self._tail.read():
            if self._plan:
                self._plan.qualify(event)
            getattr(self, f"_on_{event['ev']}")(event)

    def migrating_hosts(self):
        return (host for host, attempts in self.open_on.items() if attempts)

    def agent_lost(self, host):
        """What an agent held of its attempts was in its memory."""
        self.catch_up()
        for attempt in self.open_on.pop(host, {}).values():
            attempt.holders.remove(host)

    def host_lost(self, host):
        self.agent_lost(host)
        self.running -= {vm for vm in self.running if self.host_of[vm] == host}

    def copy_lost(self, vm, host):
        self.catch_up()
        if self.host_of.get(vm) == host:
            self.running.discard(vm)

    def _on_run(self, event):
        self.host_of[event["vm"]] = event["host"]
        self.running.add(event["vm"])

    def _on_stop(self, event):
        if self.host_of.get(event["vm"]) == event["host"]:
            self.running.discard(event["vm"])

    def _on_attempt(self, event):
        label, host = event["attempt"], event["host"]
        if label not in self._attempts:
            ends = (host, event["peer"]) if event["role"] == "source" else (event["peer"], host)
            self._attempts[label] = Attempt(label, event["vm"], event["migration"], *ends)
            self.attempts_of[event["vm"]].append(self._attempts[label])
        attempt = self.open_on[host][label] = self._attempts[label]
        attempt.began.setdefault(host, event["t"])
        attempt.phases[host] = event["phase"]
        attempt.holders.add(host)

    def _on_attempt_over(self, event):
        if attempt := self.open_on[event["host"]].pop(event["attempt"], None):
            attempt.holders.remove(event["host"])
        if not self.open_on[event["host"]]:
            del self.open_on[event["host"]]
