"""What scripts/test selects."""

import subprocess
import sys
from pathlib import Path

import pytest
from test_run.tidy import sources_that_cover
from workload import REPOSITORY

from support.failures import stolen_between, ticks_by_core


def pytest_in(folder, *flags):
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", *flags]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


def test_every_python_test_belongs_to_one_of_the_two_commands():
    stages = subprocess.check_output([REPOSITORY / "scripts/test", "--list"], text=True).splitlines()
    left_out = " and ".join(f"not ({line.partition(': ')[2]})" for line in stages)
    done = pytest_in(REPOSITORY, "--collect-only", "-m", f"{left_out} and not control")
    assert done.returncode == pytest.ExitCode.NO_TESTS_COLLECTED, done.stdout


def test_new_code_is_each_changed_source_and_one_user_of_each_changed_header():
    a, b, c, d, x, y, z = map(Path, "a.cc b.cc c.cc d.cc x.h y.h z.h".split())
    includes = {a: {a, x}, b: {b, x}, c: {c, x, y, z}, d: {d, y}}
    assert sources_that_cover({b, x, y, Path("README.md")}, includes) == {b, d}


def test_only_a_failed_test_keeps_its_files_and_it_says_what_was_stolen(tmp_path):
    (tmp_path / "test_two.py").write_text(
        "def test_good(tmp_path): (tmp_path / 'good').touch()\n"
        "def test_bad(tmp_path): (tmp_path / 'bad').touch(); assert False\n"
    )
    done = pytest_in(
        REPOSITORY / "tests", "-p", "support.failures", "--basetemp", tmp_path / "kept", tmp_path / "test_two.py"
    )
    assert "1 failed, 1 passed" in done.stdout and "stolen meanwhile" in done.stdout, done.stdout + done.stderr
    assert [path.name for path in tmp_path.glob("kept/*0/*")] == ["bad"]


def test_stolen_time_is_a_share_of_the_cores_that_the_test_has(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {0, 1})
    before = ticks_by_core("cpu 0 0 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0 0\ncpu1 0 0 0 0 0 0 0 0\ncpu2 0 0 0 0 0 0 0 0")
    after = ticks_by_core("cpu0 40 0 0 0 0 0 0 60 9 9\ncpu1 50 0 0 50 0 0 0 0\ncpu2 0 0 0 0 0 0 0 100")
    assert stolen_between(before, after) == "stolen meanwhile: 30% of its cores, and 60% of the worst"
