"""The privileges and the cores that the runner gives the programs."""

import re
import subprocess

import pytest

from support.workloads import needs_root
from workload.machine import privileges
from workload.machine.cores import Cores

NOBODY = 65534
CAP_DAC_OVERRIDE, CAP_SYS_NICE = 1, 23


@needs_root
def test_an_agent_may_raise_its_priority_and_reach_a_private_home_but_has_no_other_capability(tmp_path):
    (tmp_path / "program").write_text("#!/bin/sh\ncat /proc/self/status\n")
    subprocess.run(["chmod", "-R", "700", tmp_path], check=True)
    subprocess.run(["chown", "-R", str(NOBODY), tmp_path], check=True)
    status = subprocess.check_output([*privileges.launcher("host"), tmp_path / "program"], text=True)
    assert int(re.search(r"CapEff:\s*(\w+)", status)[1], 16) == 1 << CAP_DAC_OVERRIDE | 1 << CAP_SYS_NICE


@pytest.mark.parametrize("cores, hosts, set_aside", [(32, 188, 5), (8, 48, 3), (32, 32, 0), (5, 48, 0), (2, 188, 0)])
def test_cores_are_set_aside_only_if_there_are_enough_and_hosts_could_crowd_them(monkeypatch, cores, hosts, set_aside):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(cores)))
    split = Cores(hosts)
    assert (len(split.for_hosts), len(split.for_control_plane)) == (cores - set_aside, set_aside or cores)
    assert not set_aside or set(split.for_hosts).isdisjoint(split.for_control_plane)
