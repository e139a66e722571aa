"""Each of the audit's rules passes an honest record, and fails a doctored one."""

import pytest
from audit import rules
from audit.record import Record

from .story import SPEC, at_ease, attempt, call, drain, event, guest, haste, host, migration, run, told, vm

STALLED = migration("m1", "FAILED", failure={"reason": "REASON_STALLED", "detail": "stuck"})
TWO_RUNNING = [migration("m1", "RUNNING"), migration("m2", "RUNNING", drain="d")]
HOST_B = "hosts.answer.hosts.1.spec"
LEGACY = "PROTOCOL_LEGACY"
KILL = {"t": 6.22, "ev": "fault", "kind": "kill", "hosts": ["b"], "id": 2}
RIVAL = {"name": "vm", "spec": SPEC, "idempotency_key": "rival"}
OTHER_HANG = {"t": 3.9, "ev": "fault", "kind": "hang_device", "hosts": ["a"], "vm": "other", "id": 2}
NAME_ONLY = {"name": "vm", "host": "", "epoch": "0"}

# The rule, what is wrong, and the changes to the story that make it so.
DOCTORED = [
    ("latest_request_answered", "a stale answer", {"x": event(3.6, "request", attempt="vm#1", device=0, request=2)}),
    ("latest_request_answered", "a late answer", {"ack.t": 4.05}),
    ("declared_state_loaded", "regrowth", {"x": event(4.005, "declare", host="a", device=0, generation=2)}),
    ("declared_state_loaded", "a legacy source is let through", {"switchover.protocol": "legacy", "loaded": None}),
    ("one_copy_runs", "the source stops late", {"stop.t_all": 4.2}),
    ("one_copy_runs", "a restart when only the agent died", {"crash.kind": "kill"}),
    ("no_claim_is_refused", "with no records lost", {"x": event(4, "claim_refused", host="b")}),
    ("moves_keep_the_state", "another digest", {"arrival.digest": "other"}),
    ("state_matches_the_reference", "a wrong recovery", {"recovery.digest": "other"}),
    ("state_matches_the_reference", "a wrong hash at the end", {"hash.digest": "other"}),
    ("live_copies_are_preferred", "a replay with no crash", {"crash.kind": "pause"}),
    ("pauses_fit_the_budget", "a long pause", {"arrival.t_all": 4.31}),
    ("pauses_fit_the_budget", "another VM's device hangs", {"x": OTHER_HANG, "arrival.t_all": 4.31}),
    ("pauses_fit_the_budget", "a clock steps", {"x": {**OTHER_HANG, "kind": "clock_step"}, "arrival.t_all": 4.31}),
    ("only_a_handover_stretches_a_pause", "a dead agent", {"x": KILL, "undone.t_all": 6.6}),
    ("haste_is_given_back", "by an agent", {"x": haste(9, ("a", None)), "y": haste(9.5, ("a", None))}),
    ("haste_is_given_back", "after an undone pause", {"x": haste(7.5, ("b", "vm")), "y": haste(8, ("b", "vm"))}),
    ("every_vm_resumes", "never", {"recovery": None}),
    ("every_vm_resumes", "late", {"recovery.t": 35}),
    ("hosts_are_never_overbooked", "in fact", {f"{HOST_B}.vm_slots": 0}),
    ("hosts_are_never_overbooked", "by the API", {"last hosts.answer.hosts.1.vms": 2}),
    ("slots_are_linearizable", "a lost write", {"read.value": 0}),
    ("slots_are_linearizable", "an invented value", {"read.value": 8}),
    ("slots_are_linearizable", "an old value", {"x": guest(5, "write", "b", 8), "y": guest(6, "read", "b", 8)}),
    ("no_confirmed_step_is_undone", "a completed migration", {"recovery.step": 900}),
    ("no_confirmed_step_is_undone", "an input", {"x": guest(2.5, "read", "a", 7), "y": run(2.6, "a", "boot", 0, 0)}),
    ("guests_answer_at_the_end", "not where the API says", {"hash.host": "a"}),
    ("nothing_is_left_at_the_end", "an old copy", {"remains.found.a": {**at_ease(), "state": "paused"}}),
    ("nothing_is_left_at_the_end", "tracking", {"remains.found.b.tracking": True}),
    ("a_freed_name_has_no_copy", "a source that never heard", {"freed.found": {"a": at_ease()}}),
    ("a_name_is_given_once", "to a rival", {"x": call(1, "CreateVm", vm("b", 1), **RIVAL)}),
    ("completed_only_once_it_runs", "too early", {"completed.t": 4.05}),
    ("failed_means_not_moved", "it moved", {"completed.answer": STALLED}),
    ("failed_only_when_clean", "too early", {"clean.t": 6.61}),
    ("failure_leaves_nothing_behind", "a throttle", {"probe.found.b.throttle_percent": 30}),
    ("reasons_are_true", "nobody cancelled", {"cancel": None}),
    ("reasons_are_true", "no peer was lost", {"failed.answer.failure.reason": "REASON_PEER_LOST"}),
    (
        "easy_migrations_complete",
        "called stalled",
        {"completed.answer": STALLED, "listed": None, "last migrations": None},
    ),
    ("a_throttle_needs_leave", "it had none", {"x": event(3.9, "throttled", host="a", attempt="vm#1", lost_ms=5)}),
    ("deadlines_are_kept", "a late switchover", {"switchover.t": 14.2}),
    ("deadlines_are_kept", "a late report", {"failed.t": 14, "watched again": None}),
    ("cancels_are_obeyed", "another attempt", {"last migrations.answer.migrations.1.attempts": 2}),
    ("no_settings_once_it_is_over", "accepted", {"late retune.status": "OK"}),
    ("destinations_are_suitable", "no such device", {f"{HOST_B}.device_models": []}),
    (
        "destinations_are_suitable",
        "two legacy hosts",
        {f"{HOST_B}.protocol": LEGACY, "hosts.answer.hosts.0.spec.protocol": LEGACY},
    ),
    ("drained_hosts_are_cordoned", "by the API", {"cordoned.answer.hosts.0": host("a")}),
    ("drained_hosts_are_cordoned", "in fact", {"drain.request.selector": {"hosts": ["b"]}, "drain.t": 1.5}),
    ("hosts_called_safe_stay_empty", "a VM is listed there", {"emptied.answer.vms.0.host": "a"}),
    ("hosts_called_safe_stay_empty", "a VM starts there", {"x": run(4.8, "a", "replay", 2900, 1)}),
    ("drained_hosts_are_cordoned", "with no drain", {"held.answer.cordoned": False}),
    ("safe_hosts_have_no_vm_process", "one is left", {"empty.found": ["vm"]}),
    ("only_its_owner_lifts_a_cordon", "a stranger may", {"stranger.status": "OK"}),
    ("only_its_owner_lifts_a_cordon", "it vanishes", {"held.answer.cordons": []}),
    ("only_its_owner_lifts_a_cordon", "it stays", {"lifted.answer.cordons": [{"name": "c"}]}),
    ("drain_states_match_the_counts", "finished too soon", {"finished.answer.vms_moved": 0}),
    ("drain_states_match_the_counts", "it changes", {"finished.answer": drain("INCOMPLETE", 0)}),
    ("caps_hold", "a quarter too much", {"wire again.sent_bytes.a": 5e6}),
    ("drain_limits_hold", "two at once", {"running.answer.migrations": TWO_RUNNING}),
    (
        "drain_limits_hold",
        "two in a rack",
        {"running.answer.migrations": TWO_RUNNING, "drain.request.limits": {"per_rack": 1}},
    ),
    ("paused_drains_start_nothing", "one more", {"still.answer.migrations": TWO_RUNNING}),
    ("finished_drains_are_empty", "one is left", {"emptied.answer.vms.0.host": "a"}),
    ("final_reasons_are_not_retried", "again", {"last migrations.answer.migrations": [STALLED, STALLED]}),
    ("statuses_are_documented", "a bug shows", {"repeat.status": "INTERNAL"}),
    ("repeats_get_the_same_answer", "another migration", {"repeat.answer.name": "m3"}),
    ("repeats_get_the_same_answer", "a refusal", {"repeat.status": "FAILED_PRECONDITION"}),
    ("repeats_get_the_same_answer", "an early refusal", {"repeat.status": "NOT_FOUND", "repeat.t_call": 0}),
    ("changes_are_made_once", "twice", {"last migrations.answer.migrations.0.drain": ""}),
    (
        "room_is_made_only_while_needed",
        "twice, as if to make room",
        {"last migrations.answer.migrations.0.drain": "", "last migrations.answer.migrations.0.makes_room_for": "idle"},
    ),
    ("changes_are_made_once", "not in the trail", {"trail.answer.entries": []}),
    ("nothing_accepted_is_lost", "for good", {"last drains.answer.drains": []}),
    ("nothing_accepted_is_lost", "for a moment", {"x": call(6.05, "GetMigration", None, "NOT_FOUND", name="m2")}),
    ("reads_never_go_back", "a state", {"x": call(4.4, "GetMigration", migration("m1", "RUNNING"), name="m1")}),
    ("reads_never_go_back", "a setting", {"failed.answer.settings.pause_budget_ms": 300}),
    ("reads_never_go_back", "a VM with no host", {"x": call(30, "GetVm", NAME_ONLY, name="vm")}),
    ("progress_is_full_only_when_done", "too soon", {"running.answer.migrations.0.percent_done": 100}),
    ("watches_miss_nothing", "an end", {"listed.migration.state": "RUNNING"}),
    ("progress_never_falls", "of a drain", {"resume drain.answer.percent_done": 5}),
    ("watches_go_forward", "back to running", {"watched again.migration.state": "RUNNING"}),
    ("everything_settles", "a reservation", {"last hosts.answer.hosts.0.reserved_slots": 1}),
    ("everything_settles", "no last look", {"last look": None}),
]


def judge(changes):
    return rules.judge(Record(told(changes)))


def test_an_honest_record_breaks_no_rule_and_gives_each_something_to_check():
    for name, result in judge({}).items():
        assert result["checked"] and not result["violations"], name


@pytest.mark.parametrize(
    "rule, changes", [pytest.param(rule, how, id=f"{rule}: {what}") for rule, what, how in DOCTORED]
)
def test_a_doctored_record_breaks_the_rule(rule, changes):
    assert judge(changes)[rule]["violations"]


def test_every_rule_is_shown_to_fail():
    assert {rule for rule, _, _ in DOCTORED} == set(rules.RULES)


@pytest.mark.parametrize(
    "rule, changes",
    [("live_copies_are_preferred", {}), ("guests_answer_at_the_end", {"recovery": None, "hash": None})],
    ids=["it starts again", "it stays down"],
)
def test_a_store_that_lost_records_is_no_excuse_for_ending_a_vm(rule, changes):
    assert judge({"crash.kind": "store_rolled_back", "crash.hosts": ["store0"], **changes})[rule]["violations"]


def test_a_store_that_lost_records_may_not_call_a_migration_completed_because_its_vm_once_ran_there():
    changes = {"crash.kind": "store_rolled_back", "crash.hosts": ["store0"], "failed.answer.state": "COMPLETED"}
    assert judge(changes)["completed_only_once_it_runs"]["violations"]


@pytest.mark.parametrize("resumed_at_step, is_undone", [(5000, False), (2000, True)])
def test_a_migration_that_an_old_store_carries_out_again_confirms_only_its_first_arrival(resumed_at_step, is_undone):
    changes = {
        "crash.kind": "store_rolled_back",
        "crash.hosts": ["store0"],
        "undone.step": resumed_at_step,
        "again": {**attempt(21.5, "attempt", 1, "b", "destination"), "attempt": "vm#3"},
        "recovery": run(22, "b", "migration", 8000, 1),
    }
    assert bool(judge(changes)["no_confirmed_step_is_undone"]["violations"]) == is_undone


@pytest.mark.parametrize(
    "holds, fits",
    [
        ([("a", 4.05, 4.3)], True),
        ([("b", 4.3, 4.49)], False),
        ([("a", 4.05, 4.2), ("b", 4.3, 4.4)], True),
        ([("a", 4.05, 4.2), ("b", 4.05, 4.2)], False),
        ([("a", 3.5, 4.1)], False),
        ([("a", 4.2, 4.5)], False),
        ([("c", 4.05, 4.5)], False),
    ],
)
def test_a_pause_is_excused_only_the_time_for_which_the_runner_held_its_grant(holds, fits):
    changes = {f"hold {on}": {"t": t, "ev": "held", "host": on, "until": until} for on, t, until in holds}
    changes["gave up"] = event(4.04, "gave_up", host="a")
    changes["granted"] = {**attempt(4.3, "attempt", 1, "b", "destination"), "phase": "handover"}
    changes["arrival"] = run(4.5, "b", "migration", 2900, 1)
    assert bool(judge(changes)["pauses_fit_the_budget"]["violations"]) != fits


def test_a_write_of_unknown_outcome_may_land_late_or_never():
    unknown = {**guest(1.5, "write", "a", 8), "confirmed": False}
    for value in (7, 8):
        assert not judge({"x": unknown, "read.value": value})["slots_are_linearizable"]["violations"]


@pytest.mark.parametrize("written_at, is_lost", [(0.9, False), (1.5, True)])
def test_a_write_that_is_confirmed_after_its_name_was_freed_binds_the_next_vm(written_at, is_lost):
    calls = {"x": guest(written_at, "write", "a", 7), "y": guest(3, "read", "b", 0)}
    changes = {label: {**each, "vm": "namesake-0"} for label, each in calls.items()}
    assert bool(judge(changes)["slots_are_linearizable"]["violations"]) == is_lost


@pytest.mark.parametrize("drained, undrained_at", [("b", 5), ("b", 3.05), ("c", 5)])
def test_an_easy_vm_is_not_incompatible_because_the_hosts_of_its_kind_are_drained(drained, undrained_at):
    unfit = host("c")
    unfit["spec"]["device_models"] = []
    changes = {
        "x": call(0.6, "ListHosts", {"hosts": [unfit]}),
        "y": call(undrained_at, "UndrainHosts", {}, selector={"hosts": [drained]}),
        "drain.request.selector": {"hosts": [drained]},
        "undrain": None,
        "completed.answer": migration("m1", "FAILED", failure={"reason": "REASON_INCOMPATIBLE", "detail": "no a1"}),
        "listed": None,
        "last migrations": None,
    }
    assert judge(changes)["easy_migrations_complete"]["violations"]


@pytest.mark.parametrize("crashed_at, is_true", [(20, True), (10, False)])
def test_a_lost_peer_that_only_a_watch_reported_needs_a_recent_fault(crashed_at, is_true):
    lost = {**migration("m1", "FAILED", failure={"reason": "REASON_PEER_LOST", "detail": "fenced"}), "name": "m3"}
    changes = {
        "x": {"t": 22, "ev": "watched", "stream": 1, "migration": lost},
        "y": call(35, "GetMigration", lost, name="m3"),
        "crash.t": crashed_at,
        "heal.t": crashed_at + 1,
    }
    assert bool(judge(changes)["reasons_are_true"]["violations"]) != is_true


@pytest.mark.parametrize("restored_at, is_excused", [(3, True), (5, False)])
def test_only_an_earlier_loss_of_records_excuses_a_refused_claim(restored_at, is_excused):
    restore = {"t": restored_at, "ev": "fault", "kind": "store_restored", "hosts": ["store0"], "id": 2}
    changes = {"x": event(4, "claim_refused", host="b"), "y": restore}
    assert bool(judge(changes)["no_claim_is_refused"]["violations"]) != is_excused


def moved_aside(state, **fields):
    """The host of `other`, which is c, is destroyed at 25 s. At 30 s `vm` is seen to be moved aside for it."""
    aside = {**migration("m2", state, makes_room_for="other", attempts=0, **fields), "name": "m3"}
    return {
        "other": {**run(1.2, "c", "boot", 0, 0), "vm": "other"},
        "destroy": {"t": 25, "ev": "fault", "kind": "destroy", "hosts": ["c"], "id": 2},
        "c": call(0.6, "ListHosts", {"hosts": [host("c")]}),
        "create other": call(
            1, "CreateVm", {**vm("c", 1), "name": "other"}, name="other", spec=SPEC, idempotency_key="o"
        ),
        "aside": {"t": 30, "ev": "watched", "stream": 1, "migration": aside},
        "asides": call(43.5, "ListMigrations", {"migrations": [aside]}),
    }


def recovery_of_other(t):
    return {"y": {**run(t, "a", "replay", 0, 0), "vm": "other"}}


@pytest.mark.parametrize(
    "changes, is_needed",
    [
        ({}, True),
        ({"destroy.hosts": ["b"]}, False),
        ({"destroy.t": 31}, False),
        ({"destroy.t": 10, **recovery_of_other(15)}, False),
        ({"destroy.kind": "crash"}, False),
        ({"destroy.kind": "crash", "drain.request.selector": {"hosts": ["c"]}}, False),
        ({"destroy.kind": "crash", "drain.request.selector": {"hosts": ["c"]}, "finished.t": 29}, True),
    ],
    ids=["its host", "another host", "only later", "it has recovered", "a crash", "a drain long over", "a drain"],
)
def test_room_is_made_only_for_a_vm_that_must_leave_its_host_then(changes, is_needed):
    verdict = judge(moved_aside("COMPLETED") | changes)
    assert bool(verdict["room_is_made_only_while_needed"]["violations"]) != is_needed


@pytest.mark.parametrize(
    "changes, is_true",
    [
        ({}, False),
        (recovery_of_other(39), False),
        (recovery_of_other(30.5), True),
        ({"y": call(29, "DeleteVm", {**vm("c", 1), "name": "other"}, name="other", idempotency_key="d")}, True),
    ],
    ids=["it still waits", "it waits for long", "it found room elsewhere", "it was deleted"],
)
def test_a_move_that_makes_room_is_cancelled_only_once_the_room_is_not_needed(changes, is_true):
    aside = moved_aside("FAILED", failure={"reason": "REASON_CANCELLED", "detail": "the room is not needed"})
    assert bool(judge(aside | changes)["reasons_are_true"]["violations"]) != is_true
