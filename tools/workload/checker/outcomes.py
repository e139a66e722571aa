"""Promises 3 to 5: migrations end in time, are reported truthfully, and keep their pauses within the budget."""

# After the deadline: for a pause that had just begun, and for cleaning up and reporting.
_LAST_PAUSE_S = 1.0
_LAST_REPORT_S = 5.0
# For a new budget to get from the API to the source.
_RETUNE_TRIP_S = 1.0


def deadlines_kept(timeline):
    for migration in timeline.reported:
        deadline_s = timeline.workload.deadline_s
        if migration.method == "long_pause":
            deadline_s += migration.vm.group.longest_pause_s
        last_pause = max((pause.stop["t"] for pause in migration.pauses), default=migration.started)
        late_pause = timeline.unexcused_s(migration.started, last_pause) > deadline_s + _LAST_PAUSE_S
        late_report = timeline.unexcused_s(migration.started, migration.ended) > deadline_s + _LAST_REPORT_S
        if (late_pause or late_report) and migration.left_the_queue:
            yield f"{migration} went on for {migration.took_s:.1f} s, past its deadline"


def failed_vms_stay(timeline):
    """Only a crash takes back a destination's run, or leaves a source with no paused copy to resume."""
    for migration in timeline.reported:
        if migration.completed or migration.relocated:
            continue
        if not migration.report["reason"]:
            yield f"{migration} failed without a reason"
        latest = migration.ended + timeline.clock_error_s
        for pause in migration.pauses:
            if pause.moved and timeline.crashed_after(pause.run) > latest:
                yield f"{migration} was reported failed, but its destination ran the VM"
            elif (not pause.run or pause.run["t"] > latest) and timeline.crashed_after(pause.stop) > latest:
                yield f"{migration} was reported failed {timeline.at(migration.ended)}, while the VM was still paused"


def completed_only_once_running(timeline):
    """A VM that is recovered on the destination has not migrated there."""
    for migration in timeline.reported:
        if migration.completed and not migration.vm.hollow:
            destination, latest = migration.report["destination"], migration.ended + timeline.clock_error_s
            arrivals = (pause.run for pause in migration.pauses if pause.moved)
            if not any(run["host"] == destination and run["t_all"] <= latest for run in arrivals):
                yield (
                    f"{migration} was reported completed {timeline.at(migration.ended)}, "
                    f"before {destination} ran it from the migrated state"
                )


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
            continue
        budget_ms = _budget_ms(timeline, pause)
        # Once a fault of its own has caught a VM paused, any other can put off the end of that.
        excused_s = timeline.excused_delay_s(pause.stop["t"], pause.run["t_all"]) if pause.own_faults else 0
        if pause.ms - (timeline.clock_error_s + excused_s) * 1000 > budget_ms:
            excuse = f", and faults excuse only {excused_s:.1f} s" if pause.own_faults else ""
            yield f"{what} for {pause.ms:.1f} ms, over its budget of {budget_ms:g}{excuse}"
        elif pause.run.get("late_devices") and not pause.own_faults:
            yield f"{what}, and went on without {pause.run['late_devices']} of its devices"


def _budget_ms(timeline, pause):
    """The largest that the source could have been going by."""
    migration = pause.attempt and pause.attempt.migration
    budgets = [migration.vm.group.longest_pause_s * 1000 if pause.is_long else timeline.workload.pause_budget_ms]
    for retune in migration.retunes if migration else ():
        if retune["t"] < pause.stop["t"] and timeline.unexcused_s(retune["t"], pause.stop["t"]) > _RETUNE_TRIP_S:
            budgets = [retune["pause_budget_ms"]]
        elif retune["t_call"] < pause.run["t_all"]:
            budgets.append(retune["pause_budget_ms"])
    return max(budgets)
