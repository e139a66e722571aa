"""Plain TCP in the place of Baton."""

from pathlib import Path

import pytest

from support.workloads import finish, needs_root, start_workload, summary_in

CAPPED = Path(__file__).parent / "capped.toml"
pytestmark = [pytest.mark.timed, needs_root]


def copy(out, *settings, status=0):
    finish(start_workload(CAPPED, out, "--plain-tcp", "cubic", "--set", "vms.0.count=12", *settings), status)


def test_it_carries_all_of_the_bytes_and_so_cannot_beat_the_floor(tmp_path):
    copy(tmp_path)
    summary = summary_in(tmp_path)
    assert summary["ok"] and summary["drain_over_floor"] > 1 and summary["tenants_kept"] is None


def test_it_takes_some_of_the_tenants_goodput(tmp_path):
    copy(tmp_path, "network.tenant_flows=1")
    assert 0 < summary_in(tmp_path)["tenants_kept"] < 0.9


def test_a_copy_that_outlasts_the_limit_does_not_count(tmp_path):
    copy(tmp_path, "limit_s=0.1", status=1)
    assert summary_in(tmp_path)["violations"] == ["limit_s ran out with 12 VMs left"]


@pytest.mark.parametrize("setting", ['faults=[{kind="kill"}]', "actions.0.hosts=1", "actions.0.drain=new"])
def test_it_refuses_a_workload_that_it_cannot_stand_in_for(tmp_path, setting):
    copy(tmp_path, setting, status=2)
