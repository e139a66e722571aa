"""Runs the scripts in the folders beside this file. Each brings about one failure on real processes, and says which in
its first lines. It exits with 1 if the bug shows, 0 if it does not, and 2 if it could not tell. With --control it
leaves the trigger out."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from workload import REPOSITORY

from support.cluster import PROGRAMS
from support.real_guests import obstacle

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("*/*-*.py"))
LINES = [line.split() for line in (HERE / "open.txt").read_text().splitlines() if line and not line.startswith("#")]
OPEN = {name: remarks for name, *remarks in LINES}

pytestmark = [pytest.mark.reproduction, pytest.mark.skipif(os.geteuid() != 0, reason="needs root")]


class BugShows(AssertionError):
    pass


def run(script, *flags):
    imports = f"{HERE}:{REPOSITORY / 'tests'}:{REPOSITORY / 'tools'}"
    environment = os.environ | {"PATH": f"{PROGRAMS.resolve()}:{os.environ['PATH']}", "PYTHONPATH": imports}
    if "rig.qemu_guests" in script.read_text() and obstacle():
        pytest.skip(obstacle())
    with subprocess.Popen([sys.executable, script, *flags], env=environment, stdin=subprocess.DEVNULL) as process:
        try:
            process.wait(300)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGINT)  # It then ends its cluster.
            try:
                process.wait(100)
            finally:
                process.kill()
            raise
    if process.returncode == 1:
        raise BugShows(script.stem)
    assert process.returncode == 0, "the script could not tell"


def case(script):
    marks = []
    if script.stem in OPEN:
        marks.append(pytest.mark.xfail(reason="open bug", raises=BugShows, strict="race" not in OPEN[script.stem]))
    if "\nTIMED = True" in script.read_text():
        marks.append(pytest.mark.timed)
    if "\nALONE = True" in script.read_text():
        marks.append(pytest.mark.alone)
    return pytest.param(script, id=script.stem, marks=marks)


@pytest.mark.parametrize("script", map(case, SCRIPTS))
def test_the_bug_does_not_show(script):
    run(script)


@pytest.mark.control
@pytest.mark.parametrize("script", [pytest.param(s, id=s.stem) for s in SCRIPTS if "--control" in s.read_text()])
def test_the_same_steps_pass_without_the_trigger(script):
    run(script, "--control")


def test_every_open_bug_has_a_script():
    assert not OPEN.keys() - {script.stem for script in SCRIPTS}
