"""The promises as rules. A rule takes a Record, and yields (held, what to say if not) for each case that it checks."""

import inspect

from . import api, caps, copies, cordons, drains, gate, guests, haste, migrations, room

RULES = {
    name: rule
    for module in (gate, copies, haste, guests, migrations, room, drains, cordons, caps, api)
    for name, rule in vars(module).items()
    if inspect.isgeneratorfunction(rule) and not name.startswith("_")
}

# What is still promised once the store has lost confirmed changes. With no crash in such a run, these are promise 7:
# a VM whose only copy was ended either starts again, which needs a crash, or does not answer at the end.
_DESPITE_LOST_RECORDS = (
    "latest_request_answered",
    "declared_state_loaded",
    "one_copy_runs",
    "no_claim_is_refused",
    "moves_keep_the_state",
    "state_matches_the_reference",
    "live_copies_are_preferred",
    "pauses_fit_the_budget",
    "only_a_handover_stretches_a_pause",
    "haste_is_given_back",
    "slots_are_linearizable",
    "no_confirmed_step_is_undone",
    "guests_answer_at_the_end",
    "nothing_is_left_at_the_end",
    "completed_only_once_it_runs",
    "statuses_are_documented",
    "everything_settles",
)


def judge(record):
    """For each rule, how many cases it checked, and those that broke it."""
    cases = {name: list(RULES[name](record)) for name in (_DESPITE_LOST_RECORDS if record.lost_records else RULES)}
    return {
        name: {"checked": len(found), "violations": [message for held, message in found if not held]}
        for name, found in cases.items()
    }
