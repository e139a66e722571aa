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
    "restores": Mix(ending="restores"),
    "rollbacks": Mix(ending="rollbacks"),
    "renames": Mix(ending="renames"),
}
