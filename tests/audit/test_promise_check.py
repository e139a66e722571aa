"""Each rule of tools/promise_check passes a short true story, and fails once that story is doctored."""

import pytest

from promise_check import rules


def at(t, ev, **fields):
    return {"ev": ev, "t0": t, "t1": t + 0.001, **fields}


def born(t, pid, host):
    return at(t, "born", pid=pid, host=host, vm="x")


def stat(t, pid, state="running"):
    return at(t, "stat", pid=pid, state=state, id=5, throttle=0)


def guest(t, request, answer, pid=1):
    return at(t, "guest", pid=pid, id=5, request=request, answer=answer)


def call(t, method, reply=None, status="OK", **request):
    return at(t, "call", controller="c", method=method, status=status, reply=reply or {}, request=request)


def change(t, method, status="OK", name="z", **request):
    return call(t, method, {"name": name}, status, idempotency_key="k", **request)


def item(state, **more):
    """It passes for a migration and for a drain."""
    return {
        "name": "z",
        "vm": "x",
        "state": state,
        "source": "a",
        "destination": "b",
        "selector": {"hosts": ["a"]},
        "attempts": 1,
        "created_at": 41_000,
        "settings": {"deadline_ms": 1000},
        "failure": {"reason": ""},
        "percent_done": 0,
        **more,
    }


def moves(t, *states, **more):
    return call(t, "ListMigrations", [item(state, **more) for state in states])


def host(t, **fields):
    return call(t, "ListHosts", [{"name": "a", "safe_to_reboot": False, "vms": 0, "reserved_slots": 0, **fields}])


FRAME = [at(0, "begin", wall=0), at(99, "settled", open=[], ids=[4], away=None)]
# Process 1 runs the VM on host a throughout, and process 2 has been started on host b to receive it.
SOURCE = [born(40, 1, "a"), stat(40.5, 1), born(42, 2, "b"), stat(43, 1), stat(50, 1)]
RESTORE = [at(46, "replacing", back_to=44), at(47, "replaced")]
WRITE = [guest(1, "write 0 7", "ok")]
DELETION = [at(50, "deleting", id=5, etag="e"), change(50, "DeleteVm", "UNAVAILABLE", etag="e"), at(52, "gone", pid=1)]
AUDIT = [call(90, "ListAudit", [{"call": "StartDrain", "caller": "operator:all"}])]

# By what is forged: the rule, a story that it must pass, and the events that make the story false.
FORGERIES = {
    "two copies run": (rules.one_copy_runs, SOURCE, [stat(44, 2)]),
    "the only copy is ended": (rules.no_copy_is_ended_without_cause, SOURCE[:2], [at(51, "gone", pid=1)]),
    "a refused deletion ends the VM": (
        rules.no_copy_is_ended_without_cause,
        SOURCE[:2] + DELETION,
        [change(51, "DeleteVm", "NOT_FOUND", etag="e")],
    ),
    "a write is lost": (rules.slots_are_linearizable, WRITE, [guest(2, "read 0", "ok 0")]),
    "a refusal writes": (
        rules.slots_are_linearizable,
        [guest(1, "write 0 7", "error not-running")],
        [guest(2, "read 0", "ok 7")],
    ),
    "a recovery with no restore loses a write": (
        rules.slots_are_linearizable,
        WRITE + [at(2, "word", id=5, key="k"), change(2, "RecoverVms"), guest(3, "write 1 8", "ok")],
        [guest(4, "read 0", "ok 0")],
    ),
    "a recovery loses a write from after the backup": (
        rules.slots_are_linearizable,
        WRITE
        + RESTORE
        + [
            guest(45, "write 2 9", "ok"),
            at(48, "word", id=5, key="k"),
            change(48, "RecoverVms"),
            guest(49, "write 1 8", "ok"),
            guest(50, "read 0", "ok 7"),
        ],
        [guest(51, "read 2", "ok 0")],
    ),
    "guests wait for the store": (
        rules.guests_need_no_control_plane,
        [{**guest(2, "write 0 7", ""), "id": id} for id in range(8)],
        [{**at(1, "blackout", nodes=["store-0", "store-1", "store-2"]), "t1": 5}],
    ),
    "a digest changes": (
        rules.state_is_identical,
        [guest(1, "audit", "ok 1 1 aa")],
        [guest(2, "audit", "ok 2 2 bb", 2)],
    ),
    "a slow VM runs early": (
        rules.no_switchover_before_the_state_is_loaded,
        SOURCE + [at(0, "vm", id=5, kind="slow")],
        [stat(43.1, 2)],
    ),
    "the source runs on": (rules.completed_means_moved_in_time, SOURCE[:-1] + [moves(45, "COMPLETED")], [stat(50, 1)]),
    "it moves late": (rules.completed_means_moved_in_time, SOURCE + [moves(55, "COMPLETED")], [moves(42, "RUNNING")]),
    "a process is left": (rules.failed_means_clean, SOURCE[:2] + [moves(45, "FAILED")], [born(42, 2, "b")]),
    "an outcome changes": (rules.answers_never_go_back, [moves(45, "FAILED")], [moves(46, "COMPLETED")]),
    "a restore reverses an outcome": (
        rules.outcomes_outlive_a_restore,
        RESTORE + [moves(45, "FAILED"), moves(48, "OUTCOME_LOST")],
        [moves(49, "COMPLETED")],
    ),
    "progress falls": (rules.progress_never_falls, [moves(45, "RUNNING", percent_done=50)], [moves(46, "RUNNING")]),
    "a VM moves twice at once": (
        rules.moves_and_slots_are_not_shared,
        [moves(45, "RUNNING")],
        [moves(46, "RUNNING", "QUEUED")],
    ),
    "a host is overbooked": (
        rules.moves_and_slots_are_not_shared,
        [host(1, vms=7)],
        [host(2, vms=7, reserved_slots=1)],
    ),
    "a wrong store takes a change": (
        rules.a_wrong_store_takes_no_change,
        [at(1, "wrong_store", t1=5)],
        [change(2, "StartDrain")],
    ),
    "a viewer changes something": (rules.only_operators_change_anything, AUDIT, [at(1, "intrusion", status="OK")]),
    "late settings are taken": (
        rules.what_is_over_stays_over,
        [moves(45, "CLEANING_UP")],
        [call(46, "UpdateMigration", name="z", settings={})],
    ),
    "a key makes two": (rules.changes_are_made_once, [change(1, "StartDrain")], [change(2, "StartDrain", name="y")]),
    "a refused key takes effect": (
        rules.changes_are_made_once,
        [change(1, "StartDrain", "NOT_FOUND")],
        [change(2, "StartDrain")],
    ),
    "the trail lacks a change": (
        rules.changes_are_made_once,
        AUDIT + [change(1, "StartDrain")],
        [call(2, "PauseDrain", idempotency_key="l")],
    ),
    "a finished drain left a VM": (rules.empty_means_empty, SOURCE, [call(45, "ListDrains", [item("FINISHED")])]),
    "a safe host has a VM": (rules.empty_means_empty, SOURCE, [host(45, safe_to_reboot=True)]),
    "a VM vanishes": (rules.vms_come_and_go_as_asked, [], [change(1, "CreateVm", spec={"behaviour": {"seed": 5}})]),
    "a guest is slow to come back": (
        rules.guests_answer_soon_after_the_last_heal,
        [
            change(1, "CreateVm", spec={"behaviour": {"seed": 4}}),
            at(2, "heal"),
            {**guest(4, "read 0", "ok 0"), "id": 4},
        ],
        [at(5, "heal")],
    ),
    "a program exits": (rules.everything_settles, [], [at(1, "exit", node="host-0", status=-6)]),
}


def holds(rule, events):
    return all(held for held, _ in rule(rules.Record(FRAME + events)))


@pytest.mark.parametrize("what", FORGERIES)
def test_a_rule_fails_only_on_the_doctored_record(what):
    rule, story, forged = FORGERIES[what]
    assert holds(rule, story)
    assert not holds(rule, story + forged)


def test_every_rule_has_a_forgery():
    assert {rule for rule, _, _ in FORGERIES.values()} == set(rules.RULES)
