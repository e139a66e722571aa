"""Judges a run. It is a pure function of the plan and the history, and shares no code with the service.

Each rule is a generator of violations, in words. `timeline` first joins the events up into pauses, migrations, drains
and faults.
"""

from . import (
    clients,
    expectations,
    fencing,
    figures,
    gate,
    hollow,
    last_resorts,
    limits,
    outcomes,
    ownership,
    real_guests,
    rollouts,
)
from .timeline import Timeline

_RULES = (
    ("run", expectations.ran_to_its_end),
    ("promise 1", gate.arrivals_follow_a_switchover),
    ("promise 1", gate.declared_state_loaded),
    ("promise 1", gate.latest_requests_answered),
    ("promise 1", gate.only_latest_answers_accepted),
    ("promise 2", ownership.one_runner_at_a_time),
    ("promise 2", ownership.runs_have_a_cause),
    ("promise 2", ownership.no_claim_refused),
    ("promise 2", ownership.epochs_rise),
    ("promise 2", ownership.runs_go_on_from_identical_state),
    ("promise 2", ownership.audits_match_the_reference),
    ("promise 2", ownership.all_audited),
    ("promise 2", hollow.one_identical_runner_at_a_time),
    ("promise 3", outcomes.deadlines_kept),
    ("promise 3", outcomes.failed_vms_stay),
    ("promise 4", outcomes.completed_only_once_running),
    ("promise 4", hollow.completed_only_once_running),
    ("promise 4", outcomes.failed_only_once_clean),
    ("promise 5", outcomes.pauses_within_budget),
    ("promise 6", clients.confirmed_writes_kept),
    ("promise 6", ownership.completed_migrations_not_rolled_back),
    ("promise 6", clients.accepted_requests_kept),
    ("expect", expectations.migrations_end_as_expected),
    ("expect", expectations.drains_move_all_that_can_move),
    ("expect", expectations.final_reasons_are_not_retried),
    ("expect", expectations.cordoned_hosts_receive_nothing),
    ("when_stuck", last_resorts.only_when_allowed_and_stuck),
    ("when_stuck", last_resorts.each_disturbs_once),
    ("when_stuck", last_resorts.restarts_end_with_a_running_vm),
    ("when_stuck", last_resorts.drains_use_what_is_allowed),
    ("connections", real_guests.connections_survive),
    ("limits", limits.hosts_keep_to_their_limits),
    ("fencing", fencing.only_faulty_hosts_are_cut),
    ("rollout", rollouts.ready_hosts_are_empty),
    ("rollout", rollouts.windows_are_kept),
    ("rollout", rollouts.every_host_is_maintained_once),
    ("guest lost", expectations.guests_lose_little),
    ("tenants", expectations.tenants_keep_their_share),
)


def summarize(plan, events):
    """The contents of summary.json (workloads/README.md). `events` are in the order in which they happened."""
    timeline = Timeline(plan, events)
    violations = [f"{label}: {violation}" for label, rule in _RULES for violation in rule(timeline)]
    return {"ok": not violations, "violations": violations, **figures.compute(timeline)}
