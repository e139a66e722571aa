"""A checker that cannot fail proves nothing, so each is run on builds that are known to be wrong."""

import json
import os
import re
import subprocess

import pytest

from mutants.mutation import MUTANTS, build_mutant, edited_sources
from support.cluster import REPOSITORY

FOR_THE_SIMULATOR = [name for name, mutant in MUTANTS.items() if "baton-simulate" in mutant["programs"]]
FOR_THE_RUNNER = [name for name, mutant in MUTANTS.items() if "baton-host" in mutant["programs"]]


@pytest.mark.parametrize("name", MUTANTS)
def test_the_edits_still_fit_the_code(name):
    assert edited_sources(MUTANTS[name])


@pytest.mark.parametrize("name", FOR_THE_SIMULATOR)
def test_the_simulator_catches(name, tmp_path):
    programs = build_mutant(MUTANTS[name], tmp_path)
    command = [programs / "baton-simulate", "--migrations", "20000", "--most-failures", "10", "--threads", "4"]
    done = subprocess.run(command, capture_output=True, text=True)
    print(done.stdout, done.stderr)
    assert done.returncode == 1
    assert re.search(rf"^seed \d+: {MUTANTS[name]['caught_as']}", done.stdout, re.MULTILINE)


@pytest.mark.timed
@pytest.mark.skipif(os.geteuid() != 0, reason="link caps need root")
@pytest.mark.parametrize("name", FOR_THE_RUNNER)
def test_the_runners_checker_catches(name, tmp_path):
    programs = build_mutant(MUTANTS[name], tmp_path)
    command = [REPOSITORY / "scripts/workload", REPOSITORY / "workloads/ack-race.toml", "--out", tmp_path / "out"]
    done = subprocess.run(command, env=os.environ | {"BATON_BIN": str(programs)}, capture_output=True, text=True)
    if done.returncode == 2 and "on this machine" in done.stderr:
        pytest.skip(done.stderr)
    assert done.returncode == 1, done.stderr
    violations = json.loads((tmp_path / "out/summary.json").read_text())["violations"]
    print(*violations, sep="\n")
    assert any(re.match(MUTANTS[name]["caught_as"], violation) for violation in violations)
