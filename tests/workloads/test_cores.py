"""Hosts with few cores, and what a guest's own work loses."""

import os

import pytest
from workload import CannotRun
from workload.checker.real_guests import work_lost_percent
from workload.machine.cores import Cores


@pytest.fixture
def six_cores(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(6)))
    return Cores(real_hosts=5)


def test_hosts_share_no_core_until_there_are_none_left(six_cores):
    assert [six_cores.deal(count) for count in (2, 0, 3, 2)] == [[4, 5], [0, 1, 2, 3, 4, 5], [1, 2, 3], [0, 5]]


def test_a_host_cannot_have_more_cores_than_the_machine(six_cores):
    with pytest.raises(CannotRun, match="7 cores"):
        six_cores.deal(7)


def test_work_is_lost_against_the_guests_own_pace_before_its_first_attempt():
    def counts(vm, *samples):
        return [{"vm": vm, "t": t, "pages": pages, "migrating": t == samples[1][0]} for t, pages in samples]

    slowed = counts("slowed", (0, 50), (2, 250), (6, 550), (9, 9000))
    idle = counts("idle", (0, 0), (2, 0), (6, 0))
    too_soon = counts("too-soon", (0, 0), (0.1, 10), (6, 20))
    assert list(work_lost_percent(slowed + idle + too_soon)) == [25]
