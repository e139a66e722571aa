"""A workload's [storage], with real hosts and with hollow ones."""

import json
import os

import pytest

from support.workloads import finish, needs_root, start_workload, summary_in

MOVES = 6
REQUESTS_S = 50
needs_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")


@pytest.mark.parametrize("hollow", [True, pytest.param(False, marks=[needs_root, needs_fuse])])
def test_a_drain_waits_for_a_slow_storage_and_its_requests_are_counted(tmp_path, hollow):
    (tmp_path / "slow.toml").write_text(
        f"""
        name = "slow"
        pause_budget_ms = 5000
        storage = {{ delay_ms = 1, requests_s = {REQUESTS_S} }}
        hosts = [{{ group = "old", hollow = {json.dumps(hollow)} }}, {{ group = "new", hollow = {json.dumps(hollow)} }}]
        vms = [{{ group = "vm", count = {MOVES}, on = "old", memory_mib = 4 }}]
        actions = [{{ drain = "old" }}]
        """
    )
    finish(start_workload(tmp_path / "slow.toml", tmp_path / "out"))
    summary = summary_in(tmp_path / "out")
    assert summary["completed"] == MOVES
    # A busy machine may add attempts, and timings of the storage. `ClaimantTest` holds a move to its number.
    assert summary["storage_requests"] >= 20 * MOVES
    assert summary["drain_s"] >= 19 * MOVES / REQUESTS_S
