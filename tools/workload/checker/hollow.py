"""Promises 2 and 4 for hollow VMs, whose events are named apart so that no pause figure can come from them."""

import collections
import heapq


def one_identical_runner_at_a_time(timeline):
    running_on, stopped_with = {}, {}
    kinds = (timeline.events[kind] for kind in ("hollow_run", "hollow_stop", "hollow_exit"))
    for event in heapq.merge(*kinds, key=lambda event: event["t"]):
        vm, host = event["vm"], event["host"]
        if event["ev"] == "hollow_run":
            if vm in running_on:
                yield f"{vm} ran on {host} {timeline.at(event['t'])}, but had not stopped on {running_on[vm]}"
            if event["from"] == "migration" and event["digest"] != stopped_with.get(vm):
                yield f"{vm} ran on {host} {timeline.at(event['t'])}, with another digest than it had stopped with"
            running_on[vm] = host
        elif running_on.get(vm) == host:
            del running_on[vm]
            stopped_with[vm] = event.get("digest")
    if timeline.ran_to_its_end:
        lost = (vm.name for vm in timeline.plan.vms.values() if vm.hollow and vm.name not in running_on)
        yield from (f"{name} was not running at the end" for name in lost)


def completed_only_once_running(timeline):
    arrivals = collections.defaultdict(list)
    for run in timeline.events["hollow_run"]:
        if run["from"] == "migration":
            arrivals[run["vm"], run["host"]].append(run["t"])
    for migration in timeline.reported:
        if migration.completed and migration.vm.hollow:
            destination = migration.report["destination"]
            earliest, latest = migration.started - timeline.clock_error_s, migration.ended + timeline.clock_error_s
            if not any(earliest <= t <= latest for t in arrivals[migration.vm.name, destination]):
                yield f"{migration} was reported completed {timeline.at(migration.ended)}, before {destination} ran it"
