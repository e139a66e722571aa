"""The audit itself, briefly, on a real cluster."""

import json
import subprocess

import pytest

from support.cluster import PROGRAMS, REPOSITORY, environment


@pytest.mark.timed
@pytest.mark.under_faults
def test_every_promise_holds_under_overlapping_faults(tmp_path):
    command = [REPOSITORY / "scripts/audit", "--seed", "1", "--seconds", "20", "--out", tmp_path]
    done = subprocess.run(command, capture_output=True, text=True, env=environment(BATON_BIN=str(PROGRAMS)))
    assert done.returncode == 0, done.stdout + done.stderr
    verdict = json.loads((tmp_path / "verdict.json").read_text())
    for rule in ("moves_keep_the_state", "slots_are_linearizable", "repeats_get_the_same_answer"):
        assert verdict[rule]["checked"], rule
    record = (tmp_path / "record.jsonl").read_text()
    for kind in ("fault", "held", "gave_up"):
        assert f'"ev":"{kind}"' in record
