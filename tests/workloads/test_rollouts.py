"""The action `rollout` and the key `spread`: whole runs, and histories that break each of their rules."""

import pytest

from support.workloads import events_in, finish, start_workload, summary_in
from workload.checker import summarize
from workload.load import from_document
from workload.plan import Plan
from workload.schema import Invalid

CROWDED = """
name = "crowded"
pause_budget_ms = 10000
limit_s = 100
hosts = [{ group = "h", count = 6, racks = 2, vm_slots = 4, hollow = HOLLOW }]
actions = [{ rollout = "h", max_out = 2, maintain_s = 0.2, fail_share = 0.17 }]
vms = [
  { group = "plain", on = "h", count = 6, memory_mib = 2 },
  { group = "replica", on = "h", count = 3, memory_mib = 2, spread = true, host_skew = 3 },
]
"""


@pytest.mark.timed
@pytest.mark.parametrize("hollow, waves", [("false", "false"), ("true", "false"), ("true", "true")])
def test_every_host_is_maintained_and_one_is_left_down(tmp_path, hollow, waves):
    (tmp_path / "crowded.toml").write_text(CROWDED.replace("HOLLOW", hollow))
    finish(start_workload(tmp_path / "crowded.toml", tmp_path / "out", "--set", f"actions.0.waves={waves}"))
    states = [event["state"] for event in events_in(tmp_path / "out") if event["ev"] == "maintained"]
    assert sorted(states) == ["done"] * 5 + ["failed"]
    summary = summary_in(tmp_path / "out")
    assert summary["rollout_floor_s"] == pytest.approx(0.6) and summary["moves_per_vm"] > 1


def test_a_group_that_cannot_be_spread_makes_the_file_invalid():
    vms = [{"group": "vm", "on": "h", "count": 3, "spread": True}]
    with pytest.raises(Invalid, match="vms.0.spread"):
        Plan(from_document({"name": "few", "hosts": [{"group": "h", "count": 2}], "vms": vms}))


def judge(*events, link_mbit=0):
    """vm-0 and vm-1 begin on two of the hosts h-0 to h-2."""
    document = {
        "name": "rules",
        "hosts": [{"group": "h", "count": 3, "link_mbit": link_mbit}],
        "vms": [{"group": "vm", "on": "h", "count": 2, "memory_mib": 1, "spread": True}],
        "actions": [{"rollout": "h", "max_out": 1, "maintain_s": 2}],
    }
    plan = Plan(from_document(document))
    boots = [run(vm.name, vm.host.name, "boot") for vm in plan.vms.values()]
    asked = {"ev": "rollout", "rollout": "r", "hosts": list(plan.hosts), "action": 0}
    history = [{"t": t, "t_all": t, "t_started": t, **event} for t, event in enumerate([*boots, asked, *events])]
    return summarize(plan, history)


def violations(*events):
    return " ".join(each for each in judge(*events)["violations"] if each.startswith(("rollout", "limits")))


def run(vm, host, cause="migration"):
    return {"ev": "run", "vm": vm, "host": host, "from": cause, "step": 0, "digest": "0", "epoch": 1, "sequence": 0}


def take(host, vm_processes=0):
    return {"ev": "maintain", "rollout": "r", "host": host, "vm_processes": vm_processes}


def give_back(host):
    return {"ev": "maintained", "rollout": "r", "host": host, "state": "done"}


def move_off(host):
    ends = {"source": host, "destination": "h-2", "drain": f"d-{host}", "state": "completed", "reason": None}
    return {"ev": "report", "vm": "vm-0", "migration": f"m-{host}", **ends, "leftovers": [], "attempts": 1}


OVER = {"ev": "rollout_over", "rollout": "r"}
LEAVE = [{"ev": "gave_up", "vm": vm, "host": host} for vm in ("vm-0", "vm-1") for host in ("h-0", "h-1")]
IN_TURN = [step(host) for host in ("h-0", "h-1", "h-2") for step in (take, give_back)]


def test_hosts_that_are_maintained_in_turn_break_no_rule_and_have_the_floor_of_their_bytes():
    assert not violations(*LEAVE, *IN_TURN, OVER)
    summary = judge(*LEAVE, *IN_TURN, OVER, link_mbit=8.388608)
    assert (summary["rollout_s"], summary["rollout_floor_s"]) == (11, 3 * 2 + 2)


@pytest.mark.parametrize(
    "events, named",
    [
        ([take("h-0")], "on it"),
        ([take("h-2", vm_processes=1)], "1 processes of VMs"),
        ([*LEAVE, take("h-0"), take("h-1")], "had 2 hosts out"),
        ([*LEAVE, take("h-0"), move_off("h-1"), give_back("h-0"), take("h-1")], "had 2 hosts out"),
        ([*LEAVE, *IN_TURN, move_off("h-1")], "which was not out"),
        ([*LEAVE, *IN_TURN, take("h-0")], "gave out h-0 2 times"),
        ([*LEAVE, *IN_TURN[:4], OVER], "1 hosts not maintained"),
        ([{"ev": "left_out", "rollout": "r", "host": "h-0", "reason": "no room"}], "could not empty h-0"),
        ([run("vm-0", "h-2"), run("vm-1", "h-2")], "two VMs of the group vm"),
    ],
)
def test_each_rule_is_checked(events, named):
    assert named in violations(*events)
