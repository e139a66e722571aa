"""Fixtures that give a test a real cluster. BATON_BIN names the programs to use; by default, build/bin."""

import contextlib

import pytest

pytest.register_assert_rewrite("support")

from support import failures, scheduling
from support.cluster import Cluster


def pytest_configure(config):
    config.pluginmanager.register(scheduling)
    config.pluginmanager.register(failures)


@pytest.fixture
def start_cluster():
    """A function that takes the flags of `baton up`."""
    with contextlib.ExitStack() as clusters:
        yield lambda *flags: clusters.enter_context(Cluster(*flags))


@pytest.fixture
def cluster(start_cluster):
    """One controller, one store member, and host-0 to host-2, for this test alone."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster():
    """The same, for the tests of one file that do not disturb each other."""
    with Cluster() as cluster:
        yield cluster
