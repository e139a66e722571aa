"""Runs the scripts in the folders beside this file. Each brings about one failure on real processes, and says which in
its first lines. It exits with 1 if the bug shows, 0 if it does not, and 2 if it could not tell. With --control it
leaves the trigger out."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from workload import REPOSITORY

from support.cluster import PROGRAMS
from support.real_guests import obstacle
from support.releases import needs_release

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("*/*-*.py"))
LINES = [line.split() for line in (HERE / "open.txt").read_text().splitlines() if line and not line.startswith("#")]
OPEN = {name: remarks for name, *remarks in LINES}

pytestmark = [pytest.mark.reproduction, pytest.mark.skipif(os.geteuid() != 0, reason="needs root")]


class BugShows(AssertionError):
    pass


class CouldNotTell(AssertionError):
    pass


def execute(script, *flags):
    """Returns its exit status, and the lines that it printed."""
    imports = f"{HERE}:{REPOSITORY / 'tests'}:{REPOSITORY / 'tools'}"
    environment = os.environ | {"PATH": f"{PROGRAMS.resolve()}:{os.environ['PATH']}", "PYTHONPATH": imports}
    command = [sys.executable, script, *flags]
    # A pipe would stay open for as long as anything that the script has left running.
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        with subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=output) as process:
            try:
                process.wait(300)
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGINT)  # It then ends its cluster.
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(100)
                process.kill()
                status = "none within 300 s"
            else:
                status = process.returncode
        output.seek(0)
        return status, output.read().splitlines()


def run(script, *flags):
    """The first line of what it raises is the reason that scripts/test gives at its end."""
    if re.search("rig.qemu_guests|real=True", script.read_text()) and obstacle():
        pytest.skip(obstacle())
    if re.search("rig.fuse_mount|rig.slow_storage|bindfs", script.read_text()) and not (
        shutil.which("bindfs") and os.access("/dev/fuse", os.W_OK)
    ):
        pytest.skip("needs bindfs and /dev/fuse")
    status, lines = execute(script, *flags)
    print(*lines, sep="\n")
    last_lines = "\n".join(lines[-12:])
    # Python exits with 1 too, when a script cannot even be loaded.
    if status == 1 and any("BUG SHOWS" in line for line in lines):
        raise BugShows(f"its bug showed\n{last_lines}")
    if status != 0:
        reason = next((line for line in lines if "COULD NOT TELL" in line), "it gave no verdict")
        raise CouldNotTell(f"{reason} (exit status: {status})\n{last_lines}")


def releases_needed(script):
    return [needs_release(commit) for commit in re.findall(r'^RELEASE = "(\w+)"', script.read_text(), re.MULTILINE)]


def case(script):
    marks = releases_needed(script)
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
@pytest.mark.parametrize(
    "script", [pytest.param(s, id=s.stem, marks=releases_needed(s)) for s in SCRIPTS if "--control" in s.read_text()]
)
def test_the_same_steps_pass_without_the_trigger(script):
    run(script, "--control")


def test_every_open_bug_has_a_script():
    assert not OPEN.keys() - {script.stem for script in SCRIPTS}


@pytest.mark.parametrize(
    "text, failure, reason",
    [
        ("finish(lambda: print('it ran twice') or True)", BugShows, "its bug showed\nit ran twice"),
        ("finish(lambda: open('/absent'))", CouldNotTell, "FileNotFoundError.* at line 2: .*absent"),
        ("import absent", CouldNotTell, r"it gave no verdict \(exit status: 1\)"),
    ],
    ids=["the bug", "a failed step", "a broken script"],
)
def test_a_failure_says_whether_the_bug_showed_or_why_the_script_could_not_tell(tmp_path, text, failure, reason):
    (tmp_path / "script.py").write_text(f"from rig.cluster import finish\n{text}\n")
    with pytest.raises(failure, match=reason):
        run(tmp_path / "script.py")
