"""Looks on the hosts for anything that still belongs to a failed migration."""

import os

from ..clients import guest
from ..machine import linux
from ..machine.node import Census
from ..messages import pb


async def find(fleet, tracker, api, migration):
    tracker.catch_up()
    vm, source = migration.vm, migration.source
    attempts = [attempt for attempt in tracker.attempts_of[vm] if attempt.migration == migration.name]
    found = [(host, f"reservation for {attempt.label}") for attempt in attempts for host in attempt.holders]
    destinations = {migration.destination, *(attempt.destination for attempt in attempts)} & fleet.nodes.keys()
    census = Census()
    ambiguous = [(host, thing) for host in destinations for thing in _copy_of(vm, fleet.nodes[host], census)]
    if ambiguous:
        # A VM whose source was fenced may be starting again on that very host.
        owner = (await api.call("GetVm", pb.GetRequest(name=vm))).host
        ambiguous = [(host, thing) for host, thing in ambiguous if host != owner]
    if source in fleet.nodes:
        ambiguous += [(source, thing) for thing in _hindrances(await guest.stat(fleet.paths.run, source, vm, 2))]

    # An agent tells of an attempt before it does anything for it, so whatever a later migration made is known by now.
    tracker.catch_up()
    ours = [began for attempt in attempts for began in attempt.began.values()]
    taken_over = {
        host
        for attempt in tracker.attempts_of[vm]
        for host, began in attempt.began.items()
        if attempt.migration != migration.name and (attempt.holders or began > max(ours, default=0))
    }
    found += [(host, thing) for host, thing in ambiguous if host not in taken_over]
    return [f"{thing} on {host}" for host, thing in found]


def _copy_of(vm, node, census):
    things = []
    for pid in census.of(node):
        command = linux.read_proc(pid, "cmdline")
        if f"\0--vm\0{vm}\0" in command:
            things.append(f"process {os.path.basename(command.partition(chr(0))[0])} ({pid})")
    for directory, _, files in os.walk(node.run_dir / vm):
        things += [f"file {os.path.relpath(directory, node.run_dir)}/{name}" for name in files]
    return things


def _hindrances(stat):
    signs = {"throttle_percent": "throttling", "tracking": "dirty tracking"}
    if not stat:
        return []
    return [words for key, words in signs.items() if stat[key]] + ["a paused VM"] * (stat["state"] == "paused")
