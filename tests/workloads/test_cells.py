"""Workloads with `cells`."""

import pytest
from support.workloads import events_in, finish, start_workload, summary_in

WORKLOAD = """
name = "cells"
cells = 2
controllers = 2
api_clients = 2
pause_budget_ms = 10000
limit_s = 240
hosts = [
  {{ group = "old", count = 4, racks = 4, hollow = {hollow} }},
  {{ group = "new", count = 4, racks = 2, hollow = {hollow} }},
]
vms = [{{ group = "vm", count = 12, on = "old", memory_mib = 4 }}]
actions = [
  {{ drain = "old", parallel = 3 }},
  {{ migrate = "vm", at_s = 6, per_hour = 7200, for_s = 3 }},
  {{ undrain = "old", at_s = 12 }},
  {{ rollout = "new", at_s = 12, max_out = 2, maintain_s = 0.2 }},
]
faults = [{{ kind = "crash", target = "controller_all", at_s = 4, for_s = 1 }}]
"""


@pytest.mark.parametrize("hollow", ["true", "false"])
def test_a_drain_and_a_rollout_span_cells_and_a_fault_hits_the_first(tmp_path, hollow):
    (tmp_path / "cells.toml").write_text(WORKLOAD.format(hollow=hollow))
    finish(start_workload(tmp_path / "cells.toml", tmp_path))
    summary, events = summary_in(tmp_path), events_in(tmp_path)
    assert list(summary["cells"]) == ["cell0", "cell1"] and all(cell["drain_s"] for cell in summary["cells"].values())
    assert [each["hosts"] for each in events if each["ev"] == "fault"] == [["controller0", "controller1"]]
    assert sum(each["ev"] == "maintained" for each in events) == 4
