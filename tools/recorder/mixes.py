"""What a run dwells on."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Mix:
    # Weights that replace those of faults.py and operators.py.
    faults: dict[str, float] = field(default_factory=dict)
    requests: dict[str, float] = field(default_factory=dict)
    legacy_hosts: int = 2
    protocol_flips: float = 0  # The chance that an agent restarts with the other protocol.
    begins_old: bool = False  # Every node begins as 0.3.0, and is upgraded during the storms.
    fuse: bool = False  # Each host has its own bindfs mount, so slow storage holds up guests' open disks too.
    one_rollout: bool = False  # Rollouts cover every host and are never cancelled, and the last must finish.
    cells: int = 0  # A zone of this many sites, whose rollouts come from the command line.
    last_resorts: bool = False  # Most VMs allow a long pause or a restart.
    tight: bool = False  # Hosts have few devices and little memory, so that room has to be made.
    low_caps: bool = False  # Caps are low enough to bind.
    movers: int = 1  # How many VMs are migrated back to back.
    rehearsals: int = 3  # Dry runs that are followed by their drain, after each storm has settled.
    power_orders: bool = False  # Real guests are stopped and started between a backup and its restore.
    busy_real_guest: bool = False  # real-1 is the first of the VMs that are migrated back to back.
    only_hosts: bool = False  # No controller or store member meets a fault, so the counters must be exact.
    ending: str = "restore"  # The method of Run that follows the storms.


DEATHS: dict[str, float] = dict(power_off=14, rack=3, silence=8, blackout=3, storage=8, break_link=2, at_phase=8)
MOVES: dict[str, float] = dict(migrate=22, retune=5, bandwidth=3, restart=1, delete=1)
BESIDE_A_ROLLOUT: dict[str, float] = dict(move_real=0, migrate=1, stop=0, delete=0.5, drain=0, cordon=0, label=0)
MIXES = {
    "all": Mix(),
    "deaths": Mix(faults=DEATHS),
    "storage": Mix(faults={"storage": 20}, fuse=True),
    "links": Mix(faults={"break_link": 250}, requests=MOVES),
    "legacy": Mix(requests=MOVES, legacy_hosts=4, protocol_flips=0.3),
    "upgrade": Mix(begins_old=True),
    "drains": Mix(requests=dict(drain=12, lift=14, restart=10, stop=4)),
    "last-resorts": Mix(requests=dict(drain=10, lift=8, restart=0.5, stop=3, set_spec=12), last_resorts=True),
    "rollout": Mix(faults=DEATHS, requests=BESIDE_A_ROLLOUT, one_rollout=True),
    "cells": Mix(
        faults=DEATHS | dict(outage=4, isolate=4, retire=0),
        requests=BESIDE_A_ROLLOUT | dict(steer_drain=0, lift=0),
        one_rollout=True,
        cells=3,
    ),
    "claims": Mix(
        faults=dict(absence=30, blackout=0.3, silence=0.5, storage=6, break_link=4),
        requests=dict(drain=0.3, delete=1, cordon=0.3, ambush=0.5, policy=1),
        movers=2,
        rehearsals=0,
    ),
    "real-claims": Mix(
        faults=dict(absence=10, blackout=1.5, silence=0.3, storage=2, break_link=2, at_phase=8, power_off=1.5, rack=0),
        requests=dict(
            drain=0, delete=0, cordon=0, ambush=0, veto=0, policy=0, label=0, stop=0.2, move_real=0, restart=0.3
        ),
        busy_real_guest=True,
        rehearsals=0,
    ),
    "counters": Mix(
        faults=dict(blackout=0, cut_controller=0, deafen=0, cut=0, kill=10, at_phase=30),
        requests=dict(MOVES, delete=3, restart=2, drain=3),
        only_hosts=True,
        last_resorts=True,
        movers=2,
        rehearsals=0,
    ),
    "handover": Mix(faults=dict(at_phase=80, break_link=3), requests=MOVES, movers=2, rehearsals=0),
    "cordons": Mix(
        faults=dict(deafen=25, cut_controller=5, at_phase=4),
        requests=dict(ambush=16, veto=12, migrate=16, lift=14, drain=3, steer_drain=4),
        rehearsals=0,
    ),
    "tight": Mix(
        faults=DEATHS, requests=dict(drain=7, lift=10, steer_drain=5, create=8, batch=3), tight=True, rehearsals=6
    ),
    "caps": Mix(
        faults=dict(at_phase=2, break_link=4, cut_controller=5, deafen=5),
        requests=dict(bandwidth=8, drain=6, steer_drain=6, lift=5, migrate_large=16, restart=0.5, delete=0.5),
        low_caps=True,
        movers=0,
        rehearsals=0,
    ),
    "stuck": Mix(
        requests=dict(drain=5, lift=2, steer_drain=3, restart=1, stop=2, policy=4, delete=1, ambush=1),
        last_resorts=True,
        movers=0,
    ),
    "rehearse": Mix(last_resorts=True, tight=True, movers=0, rehearsals=25, ending="nothing"),
    "stops": Mix(ending="restores", power_orders=True, rehearsals=0),
    "restores": Mix(ending="restores"),
    "rollbacks": Mix(ending="rollbacks"),
    "renames": Mix(ending="renames"),
}
