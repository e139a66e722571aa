"""Drains on a network with delay: beside tenants, under caps, and with wrong declarations, DSCP marks or a stock kernel."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import PROGRAMS
from support.workloads import events_in, finish, needs_root, start_workload, summary_in
from workload import REPOSITORY

HERE = Path(__file__).parent
FEW_VMS = 12
pytestmark = [pytest.mark.timed, needs_root]


def steer(out, steering, *settings, **variables):
    """Every promise must hold. Returns the history."""
    command = [sys.executable, HERE / "steered_run.py", out, steering, *settings]
    environment = {**os.environ, "BATON_BIN": str(PROGRAMS), "PYTHONPATH": str(REPOSITORY / "tools"), **variables}
    finish(subprocess.Popen(command, env=environment, text=True, stderr=subprocess.PIPE))
    return events_in(out)


def only(kind, events):
    return [event for event in events if event["ev"] == kind]


def test_a_drain_with_delay_and_tenants_keeps_every_promise_and_moves_every_vm(tmp_path):
    settings = [f"vms.0.count={FEW_VMS}", "network.tenant_flows=1", "controllers=1", "actions.0.at_s=3"]
    finish(start_workload(HERE / "capped.toml", tmp_path, "--set", *settings))
    summary = summary_in(tmp_path)
    assert summary["completed"] == FEW_VMS and summary["tenants_kept"] > 0


@pytest.mark.parametrize("scope", ["host", "rack", "drain"])
def test_a_cap_holds_through_a_change_and_the_death_of_each_controller_until_it_is_lifted(tmp_path, scope):
    events = steer(tmp_path, f"{scope}-cap")
    at_first, changed, *without_a_controller, lifted = (event["of_cap"] for event in only("metered", events))
    assert [at_first, changed] == [pytest.approx(1, abs=0.05)] * 2
    # No migration starts while there is no planner, so the rate may fall short.
    assert len(without_a_controller) == 3 and max(without_a_controller) <= 1.05
    assert lifted > 2
    assert f"{scope}_cap" in {event["bottleneck"] for event in only("forecast", events)}


@pytest.mark.parametrize("error", ["too-high", "too-low"])
def test_capacities_that_are_wrong_a_hundredfold_break_no_promise(tmp_path, error):
    # Stops this heavy need a bandwidth reservation, which is where capacities count.
    events = steer(tmp_path, f"declared-{error}", f"vms.0.count={FEW_VMS}", "vms.0.devices.0.final_kib=1024")
    assert only("misdeclared", events)[0]["t"] < only("drain", events)[0]["t"]
    assert summary_in(tmp_path)["completed"] == FEW_VMS


def test_control_frames_and_the_state_of_running_and_paused_vms_each_carry_their_mark(tmp_path):
    flags = "--dscp-control 48 --dscp-pause 34 --dscp-bulk 8"
    settings = [f"vms.0.count={FEW_VMS}", "vms.0.devices.0.final_kib=128"]
    [marks] = only("marks", steer(tmp_path, "capture", *settings, BATON_HOST_FLAGS=flags))
    assert set(marks["out"]) == {"48", "34", "8"} and set(marks["in"]) == {"48"}
    assert marks["out"]["8"] > 10 * marks["out"]["34"] and marks["out"]["34"] > 128 << 10


def test_on_a_stock_kernel_agents_have_only_cubic_and_tenants_keep_bbr(tmp_path):
    settings = [
        f"vms.0.count={FEW_VMS}",
        "network.stock_kernel=true",
        "network.tenant_flows=1",
        "network.tenant_cc=bbr",
    ]
    connections = only("connection", steer(tmp_path, "congestion-control", *settings))
    assert {each["algorithm"] for each in connections if each["program"] == "baton-host"} == {"cubic"}
    assert "bbr" in {each["algorithm"] for each in connections if each["program"] != "baton-host"}
