"""Runs scripts/workload on the programs under test, and reads what it leaves behind."""

import json
import os
import re
import subprocess

import pytest
from workload import REPOSITORY

from .cluster import PROGRAMS

_BEYOND_THIS_MACHINE = re.compile(
    r"need root|`(mount|mkfs\.ext4|ip|iptables\S*|tc)\b.*` failed on this machine|this kernel has no|real guests cannot run"
)

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")


def start_workload(file, out, *flags, programs=PROGRAMS, **variables):
    """In a process group of its own. What it prints is shown by pytest if the test fails."""
    command = [REPOSITORY / "scripts/workload", file, "--out", out, *flags]
    environment = {**os.environ, "BATON_BIN": str(programs), **variables}
    return subprocess.Popen(command, env=environment, text=True, stderr=subprocess.PIPE, process_group=0)


def finish(runner, status=0):
    """Skips the test if this machine cannot run the workload."""
    errors = runner.communicate()[1]
    if runner.returncode == 2 and _BEYOND_THIS_MACHINE.search(errors):
        pytest.skip(errors)
    assert runner.returncode != 0 or "No fault explains an error" not in errors, errors
    assert runner.returncode == status, errors


def summary_in(out):
    return json.loads((out / "summary.json").read_text())


def events_in(out):
    return [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
