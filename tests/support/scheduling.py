"""A pytest plugin that has the longest tests start first, and gives the marks `quick` and `computes`."""

from pathlib import Path

import pytest
from xdist.scheduler import LoadGroupScheduling

# scripts/test leaves a current one in build/test-results. Short tests are not listed.
LINES = (Path(__file__).parents[1] / "durations.txt").read_text().splitlines()
SECONDS = {name: int(seconds) for seconds, name in (line.split(" ", 1) for line in LINES)}
FOLDERS_THAT_COMPUTE = {"spin", "mutants"}


def shares_a_fixture(item):
    return any(each[-1].scope == "module" for each in item._fixtureinfo.name2fixturedefs.values())


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    groups = {}
    for item in items:
        group = item.nodeid
        if shares_a_fixture(item):
            group = item.nodeid.split("::")[0]
            item.add_marker(pytest.mark.xdist_group(group))
        groups.setdefault(group, []).append(item)
        if item.name not in SECONDS:
            item.add_marker(pytest.mark.quick)
        if item.path.parent.name in FOLDERS_THAT_COMPUTE and not item.get_closest_marker("timed"):
            item.add_marker(pytest.mark.computes)
    ordered = sorted(groups.values(), key=lambda group: -sum(SECONDS.get(item.name, 1) for item in group))
    items[:] = [item for group in ordered for item in group]


class OneAhead(LoadGroupScheduling):
    """A worker must know its next test before it starts one. It is given no more, which another might run sooner."""

    def _reschedule(self, node):
        if not self.workqueue or self._pending_of(self.assigned_work[node]) < 2:
            super()._reschedule(node)

    def _assign_work_unit(self, node):
        # A short one waits behind each of the longest.
        if len(self.assigned_work.get(node, ())) == 1:
            self.workqueue.move_to_end(next(reversed(self.workqueue)), last=False)
        super()._assign_work_unit(node)


def pytest_xdist_make_scheduler(config, log):
    return OneAhead(config, log) if config.getvalue("dist") == "loadgroup" else None
