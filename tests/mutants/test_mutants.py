"""A checker that cannot fail proves nothing, so each is run on builds that are known to be wrong."""

import re
import subprocess

import pytest

from mutants.mutation import MUTANTS, build_mutant, edited_sources
from support.cluster import REPOSITORY
from support.workloads import finish, needs_root, start_workload, summary_in

FOR_THE_SIMULATOR = [name for name, mutant in MUTANTS.items() if "baton-simulate" in mutant["programs"]]
FOR_THE_RUNNER = [name for name, mutant in MUTANTS.items() if "baton-host" in mutant["programs"]]


@pytest.mark.parametrize("name", MUTANTS)
def test_the_edits_still_fit_the_code(name):
    assert edited_sources(MUTANTS[name])


@pytest.mark.parametrize("name", FOR_THE_SIMULATOR)
def test_the_simulator_catches(name, tmp_path):
    programs = build_mutant(MUTANTS[name], tmp_path)
    seeds = MUTANTS[name].get("seeds", ["--migrations", "20000"])
    # Other checkers may catch it first, in most seeds.
    command = [
        programs / "baton-simulate",
        *seeds,
        "--most-failures",
        MUTANTS[name].get("most_failures", "10"),
        "--threads",
        "4",
    ]
    done = subprocess.run(command, capture_output=True, text=True)
    print(done.stdout, done.stderr)
    assert done.returncode == 1
    assert re.search(rf"^seed \d+: {MUTANTS[name]['caught_as']}", done.stdout, re.MULTILINE)


@pytest.mark.timed
@pytest.mark.under_faults
@needs_root
@pytest.mark.parametrize("name", FOR_THE_RUNNER)
def test_the_runners_checker_catches(name, tmp_path):
    programs = build_mutant(MUTANTS[name], tmp_path)
    finish(start_workload(REPOSITORY / "workloads/ack-race.toml", tmp_path / "out", programs=programs), status=1)
    violations = summary_in(tmp_path / "out")["violations"]
    print(*violations, sep="\n")
    assert any(re.match(MUTANTS[name]["caught_as"], violation) for violation in violations)
