"""Prints the ten longest tests in a folder of JUnit reports, and leaves a new tests/durations.txt in that folder."""

import sys
from pathlib import Path
from xml.etree import ElementTree

PYTEST_REPORTS = {"system", "faults", "models", "timed"}
KNOWN = Path(__file__).parents[2] / "tests/durations.txt"
# Shorter tests make no difference to the order.
LEAST_SECONDS = 15


def durations(report: Path) -> list[tuple[int, str]]:
    cases = ElementTree.parse(report).iter("testcase")
    # pytest-xdist adds a test's group to its name.
    return [(round(float(case.get("time", 0))), case.get("name", "").split("@tests/")[0]) for case in cases]


def main(results: Path) -> None:
    tests = [(seconds, name, report.stem) for report in results.glob("*.xml") for seconds, name in durations(report)]
    for seconds, name, suite in sorted(tests, reverse=True)[:10]:
        print(f"{seconds:4} s  {suite}: {name}")
    # What this run left out keeps its figure.
    known = {name: int(seconds) for seconds, name in (line.split(" ", 1) for line in KNOWN.read_text().splitlines())}
    known |= {name: seconds for seconds, name, suite in tests if suite in PYTEST_REPORTS}
    kept = {name: seconds for name, seconds in known.items() if seconds >= LEAST_SECONDS}
    (results / "durations.txt").write_text("".join(f"{kept[name]} {name}\n" for name in sorted(kept)))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
