"""The programs of earlier releases, which scripts/build-releases builds from the repository's history."""

import pytest
from workload import REPOSITORY


def programs_of(commit):
    return REPOSITORY / "build/releases" / commit


def needs_release(commit):
    """A mark that skips a test where those programs are missing."""
    return pytest.mark.skipif(
        not (programs_of(commit) / "baton").exists(),
        reason=f"needs the programs of {commit}; scripts/build-releases builds them in a clone that has that commit",
    )


# A test's parameter: the folder of each one's programs.
EACH_RELEASE = [
    pytest.param(programs_of(commit), id=commit, marks=needs_release(commit)) for commit in ("dec5fe2", "0ce8a3db")
]
