"""A pytest plugin that keeps a test's files only if it fails, and then says at once what the machine was short of."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

TICKS = pytest.StashKey[dict]()
FAILED = pytest.StashKey[bool]()
STEAL_COLUMN = 7


def ticks_by_core(stat):
    """All of the ticks of each core that this process may use, and those that a hypervisor gave to others."""
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in stat.splitlines())
    return {
        name: (sum(map(int, row[: STEAL_COLUMN + 1])), int(row[STEAL_COLUMN])) for name, *row in rows if name in mine
    }


def stolen_between(before, after):
    spans = [
        (after[core][0] - before[core][0], after[core][1] - before[core][1]) for core in before.keys() & after.keys()
    ]
    share = sum(stolen for _, stolen in spans) / max(1, sum(ticks for ticks, _ in spans))
    worst = max((stolen / max(1, ticks) for ticks, stolen in spans), default=0)
    return f"stolen meanwhile: {share:.0%} of its cores, and {worst:.0%} of the worst"


def ticks_now():
    return ticks_by_core(Path("/proc/stat").read_text())


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    item.stash[TICKS] = ticks_now()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed and not item.stash.get(FAILED, False):
        item.stash[FAILED] = True
        note = stolen_between(item.stash.get(TICKS, {}), ticks_now())
        report.sections.append(("The machine", note))
        for properties in (item.user_properties, report.user_properties):
            properties.append(("stolen", note))


def pytest_runtest_logreport(report):
    # A worker's report. A pool takes long, and may be stopped before its summary.
    if report.failed and hasattr(report, "node"):
        print(f"\nFailed: {report.nodeid}\n{report.longreprtext[-3000:]}", file=sys.__stdout__, flush=True)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_teardown(item):
    folder = item.funcargs.get("tmp_path")
    outcome = yield
    if folder and not outcome.excinfo and not item.stash.get(FAILED, False):
        remove(folder)


def remove(folder):
    """A test may have left a mount there, which may hang."""
    subprocess.run(
        ["timeout", "--signal=KILL", "20", "rm", "-rf", "--one-file-system", folder], stderr=subprocess.DEVNULL
    )
