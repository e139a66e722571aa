"""What the runner makes of a source that does not answer after a failed migration."""

import asyncio
import collections
import subprocess
import sys
from types import SimpleNamespace

import pytest

from workload.observers import leftovers


@pytest.fixture
def silent_vm():
    """A process that is named as a VM's is, and has no guest socket."""
    command = [sys.executable, "-c", "print(flush=True); input()", "--vm", "db"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as process:
        process.stdout.readline()
        yield process
        process.kill()


@pytest.mark.parametrize(
    "vm, faults, found",
    [
        ("db", [], ["a VM that does not answer on old"]),
        ("db", ["kill", "cut_off", "hang_device"], ["a VM that does not answer on old"]),
        ("db", ["pause"], []),
        ("gone", [], []),
    ],
)
def test_silence_is_clean_only_if_the_vm_is_frozen_or_gone(silent_vm, tmp_path, monkeypatch, vm, faults, found):
    monkeypatch.setattr(leftovers, "_ANSWER_WITHIN_S", 0.1)
    source = SimpleNamespace(sessions=[silent_vm.pid], faults=collections.Counter(faults))
    plan = SimpleNamespace(vms={vm: SimpleNamespace(is_real_guest=False)})
    fleet = SimpleNamespace(plan=plan, nodes={"old": source}, paths=SimpleNamespace(run=tmp_path))
    tracker = SimpleNamespace(catch_up=lambda: None, attempts_of={vm: []})
    migration = SimpleNamespace(name="m1", vm=vm, source="old", destination="")
    assert asyncio.run(leftovers.find(fleet, tracker, None, migration)) == found
