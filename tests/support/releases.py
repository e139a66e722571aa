"""The programs of earlier releases, which scripts/build-releases builds from the repository's history."""

import pytest
from workload import REPOSITORY

# 0.3.0, whose running cluster can be upgraded.
LAST_RELEASE = "76e21036"
# 0.4.0, of which the same holds.
NEWEST_RELEASE = "7f6ed569"
# 0.2.0. Its programs are refused, and what they stored still opens.
TOO_OLD = "0ce8a3db"


def programs_of(commit):
    return REPOSITORY / "build/releases" / commit


def needs_release(commit):
    """A mark that skips a test where those programs are missing."""
    return pytest.mark.skipif(
        not (programs_of(commit) / "baton").exists(),
        reason=f"needs the programs of {commit}; scripts/build-releases builds them in a clone that has that commit",
    )


# Runs a test once for each release whose running cluster can be upgraded.
from_each_release = pytest.mark.parametrize(
    "release", [pytest.param(commit, marks=needs_release(commit)) for commit in (LAST_RELEASE, NEWEST_RELEASE)]
)
