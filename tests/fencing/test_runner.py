"""The runner's power switches."""

from pathlib import Path

import pytest
from support.workloads import finish, start_workload, summary_in
from workload.machine.power_panel import missing_tools


@pytest.mark.skipif(bool(missing_tools()), reason="this machine has no ipmi_sim or no fence agents")
def test_the_service_fences_a_destroyed_host_by_itself(tmp_path):
    finish(start_workload(Path(__file__).with_name("small-dead-hosts.toml"), tmp_path))
    summary = summary_in(tmp_path)
    assert summary["powered_off"] == 0 and summary["restart_s"]["p50"] > 2
