"""Looks on the hosts for anything that still belongs to a failed migration."""

import asyncio
import os
import time

from .. import schema
from ..clients import guest
from ..machine.node import Census
from ..messages import pb
from ..real_guests import inspection

# A VM's process answers `stat` at once, whatever its state, unless it has only just been started.
_ANSWER_WITHIN_S = 5
_ASK_AGAIN_S = 0.05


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
    yield from (f"process {program} ({pid})" for pid, program in census.of_vm(node, vm).items())
    for directory, _, files in os.walk(node.run_dir / vm):
        yield from (f"file {os.path.relpath(directory, node.run_dir)}/{name}" for name in files)


async def _on_source(fleet, migration):
    source = migration.source
    if source not in fleet.nodes:
        return []
    if fleet.plan.vms[migration.vm].is_real_guest:
        return [(source, thing) for thing in await inspection.hindrances(migration.vm, fleet.nodes[source])]
    give_up = time.monotonic() + _ANSWER_WITHIN_S
    while not (stat := await guest.stat(fleet.paths.run, source, migration.vm, timeout_s=2)):
        if not _should_answer(fleet.nodes[source], migration.vm):
            return []
        if time.monotonic() > give_up:
            return [(source, "a VM that does not answer")]
        await asyncio.sleep(_ASK_AGAIN_S)
    hindrances = {
        "throttling": stat["throttle_percent"],
        "dirty tracking": stat["tracking"],
        "a paused VM": stat["state"] == "paused",
    }
    return [(source, thing) for thing, is_there in hindrances.items() if is_there]


def _should_answer(node, vm):
    """A VM that has no process there holds nothing. If no crash explains that, the checker says so."""
    return not any(node.faults[kind] for kind in ("pause", *schema.CRASHES)) and bool(Census().of_vm(node, vm))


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
