"""Real guests under the workload runner, whose checker judges what their clients saw."""

import pytest
from support.workloads import events_in, finish, needs_root, start_workload, summary_in
from workload import REPOSITORY

pytestmark = pytest.mark.timed


@needs_root
@pytest.mark.under_faults
def test_real_guests_keep_their_synced_writes_and_their_connections_through_faults(tmp_path):
    faults = (
        "{kind='kill', target='destination', phase='handover', at_s=1, for_s=1}",
        "{kind='corrupt', target='source', phase='precopy', at_s=3}",
        "{kind='crash', target='destination', phase='handover', at_s=6, for_s=1}",
    )
    settings = (
        "vms.0.count=2",
        "hosts.a.count=2",
        "hosts.b.count=1",
        "actions=[{migrate='linux', per_hour=3600, for_s=12}]",
        f"faults=[{', '.join(faults)}]",
    )
    finish(start_workload(REPOSITORY / "workloads/real-guests-faults.toml", tmp_path, "--set", *settings))
    summary, events = summary_in(tmp_path), events_in(tmp_path)
    assert summary["completed"] > 0 and summary["blackout_ms"]["max"] > 0
    assert sum(event["ev"] == "write" and event["confirmed"] for event in events) > 20
