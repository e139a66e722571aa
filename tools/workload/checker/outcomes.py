"""Promises 3 to 5: migrations end in time, are reported truthfully, and keep their pauses within the budget."""

# After the deadline: for a pause that had just begun, and for cleaning up and reporting.
_LAST_PAUSE_S = 1.0
_LAST_REPORT_S = 5.0
# For a new budget to get from the API to the source.
_RETUNE_TRIP_S = 1.0


def deadlines_kept(timeline):
    for migration in timeline.reported:
        deadline = migration.started + timeline.workload.deadline_s
        late_pause = any(pause.stop["t"] > deadline + _LAST_PAUSE_S for pause in migration.pauses)
        late_report = migration.ended > deadline + _LAST_REPORT_S
        if (late_pause or late_report) and migration.left_the_queue and not migration.faults:
            yield f"{migration} went on for {migration.took_s:.1f} s, past its deadline"


def failed_vms_stay(timeline):
    for migration in timeline.reported:
        if migration.completed:
            continue
        if not migration.report["reason"]:
            yield f"{migration} failed without a reason"
        if migration.own_faults:
            continue
        latest = migration.ended + timeline.clock_error_s
        if any(pause.moved for pause in migration.pauses):
            yield f"{migration} was reported failed, but its destination ran the VM"
        elif any(not pause.run or pause.run["t"] > latest for pause in migration.pauses):
            yield f"{migration} was reported failed {timeline.at(migration.ended)}, while the VM was still paused"


def completed_only_once_running(timeline):
    for migration in timeline.reported:
        if migration.completed and not migration.vm.hollow:
            destination = migration.report["destination"]
            earliest, latest = migration.started - timeline.clock_error_s, migration.ended + timeline.clock_error_s
            if not any(
                arrival.host == destination and earliest <= arrival.t <= latest
                for arrival in timeline.arrivals[migration.vm.name]
            ):
                yield f"{migration} was reported completed {timeline.at(migration.ended)}, before {destination} ran it"


def failed_only_once_clean(timeline):
    for migration in timeline.reported:
        if migration.report["leftovers"]:
            yield f"{migration} was reported failed, but left {', '.join(migration.report['leftovers'])}"


def pauses_within_budget(timeline):
    for pause in timeline.pauses:
        what = f"{pause.stop['vm']} paused on {pause.stop['host']} {timeline.at(pause.stop['t'])}"
        if not pause.run:
            if timeline.ran_to_its_end:
                yield f"{what} and never ran again"
        elif not any(fault.began <= pause.run["t_all"] for fault in pause.own_faults):
            budget_ms = _budget_ms(timeline, pause)
            if pause.ms - timeline.clock_error_s * 1000 > budget_ms:
                yield f"{what} for {pause.ms:.1f} ms, over its budget of {budget_ms:g}"


def _budget_ms(timeline, pause):
    """The largest that the source could have been going by."""
    migration = pause.attempt and pause.attempt.migration
    budgets = [timeline.workload.pause_budget_ms]
    for retune in migration.retunes if migration else ():
        held_up = any(fault.overlaps(retune["t_call"], pause.stop["t"]) for fault in migration.faults)
        if retune["t"] + _RETUNE_TRIP_S < pause.stop["t"] and not held_up:
            budgets = [retune["pause_budget_ms"]]
        elif retune["t_call"] < pause.run["t_all"]:
            budgets.append(retune["pause_budget_ms"])
    return max(budgets)
