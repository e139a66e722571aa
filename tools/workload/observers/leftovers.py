"""Looks on the hosts for anything that still belongs to a failed migration."""

import os

from ..clients import guest
from ..machine import linux
from ..machine.node import Census
from ..messages import pb


async def find(fleet, tracker, api, migration):
    tracker.catch_up()
    attempts = [attempt for attempt in tracker.attempts_of[migration.vm] if attempt.migration == migration.name]
    found = [(host, f"reservation for {attempt.label}") for attempt in attempts for host in attempt.holders]
    # These name only the VM, so they may belong to its next migration.
    traces = await _on_destinations(fleet, api, migration, attempts) + await _on_source(fleet, migration)
    taken_over = _hosts_of_later_migrations(tracker, migration, attempts)
    found += [(host, thing) for host, thing in traces if host not in taken_over]
    return [f"{thing} on {host}" for host, thing in found]


async def _on_destinations(fleet, api, migration, attempts):
    hosts = {migration.destination, *(attempt.destination for attempt in attempts)} & fleet.nodes.keys()
    census = Census()
    traces = [(host, thing) for host in hosts for thing in _copy_of(migration.vm, fleet.nodes[host], census)]
    if not traces:
        return []
    # A VM whose source was fenced may be starting again on that very host.
    owner = (await api.call("GetVm", pb.GetRequest(name=migration.vm))).host
    return [(host, thing) for host, thing in traces if host != owner]


def _copy_of(vm, node, census):
    for pid in census.of(node):
        command = linux.read_proc(pid, "cmdline")
        if f"\0--vm\0{vm}\0" in command:
            program = command.partition("\0")[0]
            yield f"process {os.path.basename(program)} ({pid})"
    for directory, _, files in os.walk(node.run_dir / vm):
        yield from (f"file {os.path.relpath(directory, node.run_dir)}/{name}" for name in files)


async def _on_source(fleet, migration):
    source = migration.source
    stat = await guest.stat(fleet.paths.run, source, migration.vm, timeout_s=2) if source in fleet.nodes else None
    if not stat:
        return []
    hindrances = {
        "throttling": stat["throttle_percent"],
        "dirty tracking": stat["tracking"],
        "a paused VM": stat["state"] == "paused",
    }
    return [(source, thing) for thing, is_there in hindrances.items() if is_there]


def _hosts_of_later_migrations(tracker, migration, attempts):
    # An agent tells of an attempt before it does anything for it, so whatever a later migration made is known by now.
    tracker.catch_up()
    last_began = max((began for attempt in attempts for began in attempt.began.values()), default=0)
    return {
        host
        for other in tracker.attempts_of[migration.vm]
        for host, began in other.began.items()
        if other.migration != migration.name and (other.holders or began > last_began)
    }
