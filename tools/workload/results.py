"""Writes history.jsonl and summary.json, and says in a few lines how the run went."""

import contextlib
import json
import sys

from . import history
from .checker import summarize

_VIOLATIONS_SHOWN = 12
_READS = {"api_ms": "API", "recent_api_ms": "recent"}


def conclude(plan, events, out):
    """Returns the exit status."""
    for event in events:
        plan.qualify(event)
    history.write(out / "history.jsonl", events)
    summary = summarize(plan, events)
    (out / "summary.json").write_text(json.dumps(summary, indent=2) + "\n")
    with contextlib.suppress(BrokenPipeError):  # Whether anyone reads this must not change the verdict.
        print(f"{plan.workload.name}, seed {plan.workload.seed}: {'ok' if summary['ok'] else 'FAILED'} (see {out})")
        for label, text in _lines(summary):
            if text:
                print(f"  {label:<12}{text}")
        for error in summary["unexplained_errors"][:_VIOLATIONS_SHOWN]:
            print(f"No fault explains an error that was logged {error}", file=sys.stderr)
    return 0 if summary["ok"] else 1


def _lines(summary):
    failed = ", ".join(f"{count} {reason}" for reason, count in summary["failed"].items() if count) or "none"
    yield "migrations", f"{summary['completed']} completed, {summary['peak_at_once']} at once; failed: {failed}"
    took = _say(summary, drain_s="{:.2f} s", floor_s="floor {:.2f} s", drain_over_floor="{:.3f} times that")
    emptied = "" if summary["hosts_emptied"] is None else f"{summary['hosts_emptied']:.0%} of its hosts emptied"
    yield "drain", "; ".join(filter(None, (took, emptied)))
    yield "last resort", _say(summary, long_pauses="{} long pauses", drain_restarts="{} restarts")
    yield "long pause", _spread(summary["long_pause_ms"], "ms")
    forms = {"rollout_floor_s": "floor {:.2f} s", "rollout_over_floor": "{:.3f} times that"}
    yield "rollout", _say(summary, rollout_s="{:.2f} s", **forms, moves_per_vm="{:.3f} moves a VM")
    yield "time left", _say(summary, time_left_given="given {:.0%} of the time", time_left_error="off by up to {:.0%}")
    yield "bottleneck", _say(summary, bottleneck="{}")
    yield "tenants", _say(summary, tenants_kept="kept {:.2f} of their goodput")
    yield "retries", _say(summary, attempts_lost="{} attempts lost")
    yield "pause", _spread(summary["pause_ms"], "ms")
    yield "blackout", _spread(summary["blackout_ms"], "ms")
    yield "work lost", _spread(summary["work_lost_percent"], "% during the copy")
    yield "guest lost", _spread(summary["guest_lost_ms"], "ms")
    yield "migration", _spread(summary["migration_s"], "s")
    yield "abort", _spread(summary["abort_s"], "s")
    yield "API", _spread(summary["api_ms"], "ms")
    yield "API, recent", _spread(summary["recent_api_ms"], "ms")
    for name, cell in summary["cells"].items():
        drain = _say(cell, drain_s="drain {:.2f} s", drain_over_floor="{:.3f} times its floor")
        reads = (f"{label} p99 {cell[key]['p99']} ms" for key, label in _READS.items() if cell[key]["p99"] is not None)
        yield name, "; ".join(filter(None, (drain, *reads)))
    yield "races", _say(summary, stale_acks="{} stale acknowledgments", pauses_undone="{} pauses undone")
    yield "cost", _say(summary, sent_over_state="sent {:.2f} times the state", cpu_s_per_gib="{:.2f} CPU s a GiB")
    yield "storage", _say(summary, storage_requests="{} requests")
    yield "memory", _say(summary["peak_rss_mib"], agent="agent {:.0f} MiB", controller="controller {:.0f} MiB")
    yield "faults", _say(summary, faults="{} struck", faults_missed="{} found nothing to strike")
    yield "logs", _say(
        summary, errors_logged="{} errors", sound_hosts_called_unreachable="{} sound hosts called unreachable"
    )
    yield "outage", _spread(summary["outage_after_heal_s"], "s after the heal")
    yield "restarts", _spread(summary["restart_s"], "s after the fault")
    yield "restarts", _spread(summary["restart_after_fence_s"], "s after the fence")
    if control := summary.get("control_plane"):
        yield "controller", _spread(control["controller_cores"], "cores", "peak")
        yield "store", _spread(control["store_puts_s"], "puts a second", "peak")
        forms = {
            "served_again_s": "a lost controller's hosts were served again within {:.1f} s",
            "served_again_after_death_s": "a dead one's within {:.1f} s",
        }
        yield "takeover", _say(control, **forms)
        yield "restart", _say(control, api_back_s="the API was back for every client within {:.1f} s")
        if restore := control["restore"]:
            yield "restore", _say(restore, backup_s="the backup took {:.1f} s", restore_s="the restore {:.1f} s")
            forms = {
                "new_vm_s": "a new VM ran",
                "drained_s": "a drain was over",
                "all_running_s": "all VMs were listed",
            }
            yield "after it", _say(restore, **{name: text + " in {:.1f} s" for name, text in forms.items()})
    for violation in summary["violations"][:_VIOLATIONS_SHOWN]:
        yield "violation", violation
    if (more := len(summary["violations"]) - _VIOLATIONS_SHOWN) > 0:
        yield "", f"and {more} more"


def _say(figures, **forms):
    return ", ".join(form.format(figures[name]) for name, form in forms.items() if figures[name])


def _spread(spread, unit, highest="max"):
    if spread and spread[highest] is not None:
        return ", ".join(f"{name} {value:.2f}" for name, value in spread.items()) + f" {unit}"
    return None
