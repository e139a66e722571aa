"""Faults whose target is the guests' storage."""

import shutil

import pytest

from support.workloads import events_in, finish, needs_root, start_workload
from workload.load import from_document
from workload.schema import Invalid

OUTAGE = """
name = "outage"
pause_budget_ms = 10000
limit_s = 150
hosts = [{ group = "old" }, { group = "new" }]
vms = [{ group = "vm", on = "old", memory_mib = 2, client_writes_s = 5 }]
actions = [{ drain = "old" }]
faults = [{ kind = "KIND", target = "storage", phase = "setup", for_s = 3 }]
"""


@needs_root
@pytest.mark.skipif(not shutil.which("bindfs"), reason="this machine has no bindfs")
@pytest.mark.parametrize("kind", ["pause", "cut_off"])
def test_a_migration_ends_only_once_the_storage_is_back(tmp_path, kind):
    (tmp_path / "outage.toml").write_text(OUTAGE.replace("KIND", kind))
    finish(start_workload(tmp_path / "outage.toml", tmp_path / "out"))
    order = [event["ev"] for event in events_in(tmp_path / "out") if event["ev"] in ("fault", "heal", "report")]
    assert order == ["fault", "heal", "report"]


@pytest.mark.parametrize("kind, hollow", [("crash", False), ("pause", True)])
def test_a_fault_that_the_storage_cannot_have_makes_the_file_invalid(kind, hollow):
    faults = [{"kind": kind, "target": "storage"}]
    with pytest.raises(Invalid, match="faults.0.target"):
        from_document({"name": "odd", "hosts": [{"group": "h", "hollow": hollow}], "faults": faults})
