"""Real Linux guests under faults, judged by the workloads' checker."""

import itertools
from pathlib import Path

import pytest
from support.workloads import events_in, finish, needs_root, start_workload
from workload import schema


@pytest.mark.timed
@needs_root
@pytest.mark.under_faults
def test_no_synced_write_is_lost_when_qemu_or_its_watchdog_is_killed_in_each_phase_of_a_drain(tmp_path):
    cells = set(itertools.product(schema.GUEST_KILLS, schema.ROLES, schema.PHASES))
    faults = ", ".join(f"{{kind='{kind}', target='{role}', phase='{phase}'}}" for kind, role, phase in sorted(cells))
    finish(start_workload(Path(__file__).with_name("kills.toml"), tmp_path, "--set", f"faults=[{faults}]"))
    events = events_in(tmp_path)
    assert {(each["kind"], each["target"], each["aimed_at"]) for each in events if each["ev"] == "fault"} == cells
    restarted = {each["vm"]: each["t"] for each in events if each["ev"] == "run" and each["from"] == "restart"}
    synced = (each for each in events if each["ev"] == "write" and each["confirmed"])
    assert any(write["t"] < restarted.get(write["vm"], 0) for write in synced)
