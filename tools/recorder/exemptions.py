"""For each exemption that a rule makes, a short story that comes as close to it as a broken promise can.

Told with `true=True`, it differs only in what earns the exemption, and breaks nothing. Each has names of its own, and
takes place before the record begins or after it ends, so it can be added to any record."""

from collections.abc import Callable
from typing import Any

from . import Item
from .site import HOSTS

CANNOT_MOVE = "VM vm-90 cannot move: it writes faster than its link (`baton rollout resume` tries it again)"
NO_ROOM = "VM vm-90 cannot move: no host that could take it has a free slot"
A, B = HOSTS[:2]
PID, VM_ID = 10**8, 10**6


class Story:
    """Its times count from its own beginning."""

    def __init__(self, events: list[Item], afterwards: bool = False, cell: str | None = None) -> None:
        own = [e for e in events if e.get("cell") == cell]
        self.events, self.cell = events, {"cell": cell} if cell else {}
        begin = next(e for e in own if e["ev"] == "begin")
        self.start = max(e["t0"] for e in events) + 1000 if afterwards else events[0]["t0"] - 1000
        self.wall = begin.get("wall", 0)
        self.listings = [e for e in own if e["ev"] == "listing" and e["kind"] == "migrations"]
        self.vms = [e["vms"] for e in own if e["ev"] == "settled"]

    def note(self, ev: str, t0: float, t1: float | None = None, **facts: Any) -> None:
        times = {"t0": self.start + t0, "t1": self.start + (t0 + 0.01 if t1 is None else t1)}
        self.events.append({"ev": ev, **times, **self.cell, **facts})

    def call(self, t: float, method: str, status: str = "OK", request: Item | None = None, **facts: Any) -> None:
        facts = {"ev": "call", "controller": "controller-0", "who": "operator-ann", "reply": {}, **facts}
        self.note(t0=t, method=method, status=status, request=request or {}, **facts)

    def change(
        self, decided: float, method: str, *tries: tuple[float, str], reply: Item | None = None, **request: Any
    ) -> None:
        request["idempotency_key"] = f"story-{method}-{decided}"
        etag = {"t0": self.start + decided, "t1": self.start + decided + 0.01, "id": VM_ID}
        for t, status in tries:
            self.call(t, method, status, request, decided=etag, reply=reply if reply and status == "OK" else {})

    def shown(self, t: float, kind: str, *items: Item) -> None:
        self.call(t, f"List{kind.title()}", reply={kind: list(items)})

    def history(self, t: float, what: str, vm: str, host: str, source: str = "", **facts: Any) -> None:
        facts.update({"from": source} if source else {}, t=self.start + t, t_all=self.start + t)
        self.note("history", t, what=what, vm=vm, host=host, **facts)

    def process(self, vm: str, host: str, born: float, gone: float, pid: int = PID) -> None:
        self.note("born", born, pid=pid, vm=vm, host=host)
        self.note("gone", gone, pid=pid)

    def migration(self, name: str, created: float, finished: float, **facts: Any) -> Item:
        times = {"created_at": created, "started_at": created, "finished_at": finished}
        item = {key: (self.wall + self.start + t) * 1000 for key, t in times.items()}
        item = {**item, "name": name, "vm": "vm-90", "state": "COMPLETED", "source": A, "destination": B, **facts}
        item = {"attempts": 1, "settings": {"pause_budget_ms": 300}, **item}
        self.shown(finished + 0.05, "migrations", item)
        for listing in self.listings:
            listing["items"].append(item)
        return item

    def restore(self, t: float, verb: str = "restore") -> None:
        self.note("command", t - 5, words=["cluster", "backup"], status=0)
        self.note("restoring", t)
        self.note("command", t + 1, words=["cluster", verb], status=0)
        self.note("restored", t + 2)

    def rollout(self, t: float, **hosts: tuple[str, str]) -> None:
        shown = [{"name": name, "state": state, "reason": reason} for name, (state, reason) in hosts.items()]
        self.call(
            t, "GetRollout", request={"name": "story"}, reply={"name": "story", "state": "RUNNING", "hosts": shown}
        )

    def rollout_ended(self, t: float, **counts: int) -> None:
        self.note("rollout_ended", t, left=[{"name": "story", "state": "RUNNING", "counts": counts}])


Tell = Callable[[list[Item], bool], None]
STORIES: dict[str, tuple[str, Tell]] = {}


def story(rule: str) -> Callable[[Tell], Tell]:
    def add(tell: Tell) -> Tell:
        STORIES[tell.__name__] = rule, tell
        return tell

    return add


@story("a_rollout_ends_once_faults_heal")
def a_rollout_runs_on_with_every_host_done(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.rollout(0, **({"a": ("BLOCKED", CANNOT_MOVE)} if true else {}))
    s.rollout_ended(1, done=7 - true, blocked=int(true))


@story("a_rollout_ends_once_faults_heal")
def a_host_that_was_blocked_pays_for_a_pending_one(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.rollout(0, a=("BLOCKED", CANNOT_MOVE))
    s.rollout(5, a=("EMPTYING", ""))
    if not true:
        s.rollout(10, a=("READY", ""))
    s.rollout(20)
    s.rollout_ended(21, done=6, pending=1)


@story("a_rollout_ends_once_faults_heal")
def a_host_that_was_blocked_pays_for_an_emptying_one(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.rollout(0, a=("BLOCKED", CANNOT_MOVE))
    s.rollout(20, **{"a" if true else "b": ("EMPTYING", "")})
    s.rollout_ended(21, done=6, emptying=1)


def blocked_to_the_end(s: Story, reason: str) -> None:
    s.rollout(0, a=("BLOCKED", reason))
    s.rollout_ended(1, done=6, blocked=1)


@story("a_rollout_ends_once_faults_heal")
def a_host_stays_blocked_as_unreachable(events: list[Item], true: bool) -> None:
    blocked_to_the_end(Story(events), CANNOT_MOVE if true else "it is unreachable")


@story("a_rollout_ends_once_faults_heal")
def a_host_stays_blocked_for_room(events: list[Item], true: bool) -> None:
    blocked_to_the_end(
        Story(events), "VM vm-90 cannot move: the only room is beside its own group" if true else NO_ROOM
    )


@story("a_zones_rollout_maintains_every_host")
def one_cells_blocked_host_pays_for_anothers_pending_one(events: list[Item], true: bool) -> None:
    first, *others = events[0]["cells"]
    Story(events, cell=first).rollout(0, a=("BLOCKED", CANNOT_MOVE))
    left = {first: {"done": 6, "blocked": 1}, **{cell: {"done": 6 + true, "pending": 1 - true} for cell in others}}
    Story(events).note("rollout_ended", 1, name="story", left=left)


def lose_a_real_guest(events: list[Item], gone: float) -> Story:
    """The store is lost at 10, and `cluster create` follows."""
    s = Story(events, afterwards=True)
    s.note("settled", 0, left=[], vms=[*s.vms[-1], {"name": "real-90", "id": VM_ID}])
    s.process("real-90", A, 0, gone)
    s.restore(10, "create")
    s.note("settled", 30, left=[], vms=s.vms[-1])
    return s


@story("an_adopted_copy_runs_on")
def a_guest_is_ended_just_after_cluster_create(events: list[Item], true: bool) -> None:
    s = lose_a_real_guest(events, 13)
    if true:
        s.note("killed", 12.9, pids=[PID])


@story("an_adopted_copy_runs_on")
def a_guest_that_moves_during_cluster_create_is_forgotten(events: list[Item], true: bool) -> None:
    s = lose_a_real_guest(events, 12)
    s.process("real-90", B, 11.5, 40, PID + 1)
    s.change(8, "StopVm", (9, "UNAVAILABLE" if true else "FAILED_PRECONDITION"), name="real-90")


@story("watches_miss_no_ending")
def a_busy_watch_skips_an_ending(events: list[Item], true: bool) -> None:
    """A client that is behind has read only what came before that ending."""
    s, number = Story(events), -1
    names = [s.migration(f"m-story-{i}", 3 * i, 3 * i + 2, source="a", destination="b")["name"] for i in range(3)]
    s.note("watched", 14.9, number=number, name=names[0], state="COMPLETED", attempts=1)
    if not true:
        s.note("watched", 14.95, number=number, name=names[2], state="COMPLETED", attempts=1)
    s.note(
        "stream", -0.1, 15, method="WatchMigrations", number=number, request={"vm": "vm-90"}, status="DEADLINE_EXCEEDED"
    )


def guest_beside_a_fault(events: list[Item], how: str, state: str | None) -> Story:
    """The storage has its fault from 10 to 15."""
    s = Story(events)
    s.process("vm-90", A, 0, 30)
    s.note("storage", 10, 15, how=how, nodes=[A])
    s.note("fault", 10, 15, kind="storage", nodes=[A])
    for t in range(1, 20):
        if answer := state if 10 <= t <= 15 else "running":
            s.note("stat", t, pid=PID, id=VM_ID, state=answer, throttle=0)
    return s


@story("storage_faults_stop_no_guest")
def a_guest_falls_silent_while_the_storage_hangs(events: list[Item], true: bool) -> None:
    guest_beside_a_fault(events, "hung", "running" if true else None)


@story("storage_faults_stop_no_guest")
def a_full_storage_pauses_a_guest(events: list[Item], true: bool) -> None:
    guest_beside_a_fault(events, "full", "running" if true else "paused")


@story("storage_faults_stop_no_guest")
def a_moving_guest_stands_while_the_storage_is_slow(events: list[Item], true: bool) -> None:
    s = guest_beside_a_fault(events, "slow", "paused")
    s.migration("m-story", 9, 16)
    s.process("vm-90", B, 9.5, 30, PID + 1)
    s.note("stat", 12, pid=PID + 1, id=VM_ID, state="running" if true else "incoming", throttle=0)


@story("every_pause_fits")
def the_storage_stretches_a_pause(events: list[Item], true: bool) -> None:
    s, vm = guest_beside_a_fault(events, "hung", None), "real-90" if true else "vm-90"
    s.migration("m-story", 9, 16, vm=vm)
    s.history(11, "stop", vm, A)
    s.history(15, "run", vm, B, "migration")


@story("late_requests_are_refused")
def a_late_revocation_undoes_a_lift(events: list[Item], true: bool) -> None:
    s = Story(events, afterwards=True)
    s.change(0, "RevokeCertificate", (1, "OK"), name="viewer:story")
    s.restore(10)
    s.call(15, "ListRacks", "PERMISSION_DENIED" if true else "OK", ev="admission", who="viewer-story")
    s.change(7, "RevokeCertificate", (8, "UNAVAILABLE"), (20, "OK"), name="viewer:story")


@story("late_requests_are_refused")
def a_late_resume_undoes_the_restores_pause(events: list[Item], true: bool) -> None:
    s = Story(events, afterwards=True)
    s.shown(15 if true else 9, "drains", {"name": "story", "state": "RUNNING"})
    s.restore(10)
    s.change(7, "ResumeDrain", (20, "OK"), name="story")


def reboots(events: list[Item], *times: float) -> Story:
    """A restore is over at 12."""
    s = Story(events, afterwards=True)
    s.history(0, "run", "real-90", A, "boot")
    s.restore(10)
    for t in times:
        s.history(t, "run", "real-90", A, "restart")
    return s


@story("real_guests_reboot_only_for_cause")
def an_order_that_was_refused_excuses_a_reboot(events: list[Item], true: bool) -> None:
    last = "UNAVAILABLE" if true else "FAILED_PRECONDITION"
    reboots(events, 30).change(20, "RestartVm", (21, "UNAVAILABLE"), (22, last), name="real-90")


@story("real_guests_reboot_only_for_cause")
def an_order_from_before_a_restore_reboots_a_guest(events: list[Item], true: bool) -> None:
    reboots(events, 30).change(20 if true else 7, "RestartVm", (21, "OK"), name="real-90")


@story("real_guests_reboot_only_for_cause")
def one_order_excuses_two_reboots(events: list[Item], true: bool) -> None:
    s = reboots(events, 30, 40)
    for t in [20, 35][: 1 + true]:
        s.change(t, "RestartVm", (t + 1, "UNAVAILABLE"), name="real-90")


def drain(state: str = "RUNNING", **limits: int) -> Item:
    return {"name": "story", "state": state, "limits": limits}


@story("a_drain_keeps_its_time_limit")
def a_drain_ends_a_little_too_late(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.change(0, "StartDrain", (1, "OK"), reply=drain(), limits={"time_limit_ms": 6000})
    s.shown(9.9 if true else 10.2, "drains", drain())


@story("limits_hold")
def a_new_cap_lifts_a_drains_other_limits(events: list[Item], true: bool) -> None:
    s, update = Story(events), Item({"parallel": 2} if true else {"cap_bytes_per_s": 10**7})
    s.shown(0, "drains", drain(parallel=1))
    s.change(1, "UpdateDrain", (2, "OK"), name="story", **update)
    s.shown(
        3, "migrations", *(dict(name=host, vm=host, source=host, state="RUNNING", drain="story") for host in (A, B))
    )


@story("a_drain_begins_a_migration_only_within_its_limits")
def a_rollouts_drain_ignores_its_new_limit(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.change(0, "UpdateDrain", (3.5 if true else 1, "OK"), name="story", parallel=1)
    both = [{**s.migration(f"m-story-{i}", 2 + i, 9, drain="story"), "state": "RUNNING"} for i in range(2)]
    for t in (4, 5):
        s.shown(t, "migrations", *both)


@story("settings_read_as_written")
def a_rollouts_drain_forgets_its_new_cap(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.change(0, "UpdateDrain", (2, "OK"), name="story", cap_bytes_per_s=10**7)
    s.shown(1 if true else 3, "drains", drain(cap_bytes_per_s=10**8))


def move_beside_a_cut(events: list[Item]) -> Story:
    """The guest is paused at 5."""
    s = Story(events)
    s.note("fault", 0, 9, kind="cut", nodes=[A])
    s.migration("m-story", 0, 6)
    s.history(0, "attempt", "vm-90", A, attempt="story", migration="m-story")
    s.history(5, "stop", "vm-90", A)
    s.history(5.05, "switchover", "vm-90", A, attempt="story")
    s.history(5.1, "run", "vm-90", B, "migration")
    return s


@story("a_cordon_turns_it_back_beside_a_fault")
def a_vm_lands_just_after_a_pending_cordon_is_confirmed(events: list[Item], true: bool) -> None:
    s, tries = move_beside_a_cut(events), [(1.0, "UNAVAILABLE"), (6 if true else 4.9, "OK")]
    s.change(0, "CordonHosts", *tries, reply={"name": "story"}, selector={"hosts": [B]})
    for t in (2, 8):
        s.shown(t, "hosts", {"name": B, "state": "UP", "cordons": [{"name": "story"}]})


@story("a_cancel_keeps_it_there_beside_a_fault")
def a_vm_moves_just_after_a_pending_cancel_is_confirmed(events: list[Item], true: bool) -> None:
    tries, reply = [(1.0, "UNAVAILABLE"), (6 if true else 4.9, "OK")], {"name": "m-story", "state": "RUNNING"}
    move_beside_a_cut(events).change(0, "CancelMigration", *tries, reply=reply, name="m-story")


@story("a_key_has_one_outcome")
def a_pending_change_is_refused_after_all(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.change(0, "CancelDrain", (2, "OK" if true else "NOT_FOUND"), (1, "UNAVAILABLE"), name="story")
    events[-1]["pending"] = "story"


@story("sound_hosts_accuse_nobody")
def a_source_takes_the_claim_back_too_soon(events: list[Item], true: bool) -> None:
    s = Story(events)
    s.process("real-90", B, 0, 20)
    s.history(1, "gave_up", "real-90", A)
    s.history(7.5 if true else 3, "run", "real-90", A, "resume")
    s.history(9, "claim_refused", "real-90", B)
