"""Settings, versions and signals, on a running cluster."""

import json
import os
import re
import signal
import subprocess
import urllib.request

import pytest

from support.cluster import PROGRAMS, SMALL, baton

NAMES = ["baton", *(f"baton-{name}" for name in "controller store host hollow vm device disk reference".split())]


def version_of(program):
    said = subprocess.check_output([PROGRAMS / program, "--version"], text=True, timeout=60)
    return re.fullmatch(rf"{program} (\d+\.\d+\.\d+) \((\S+)\)\n", said).groups()


def metrics_of(cluster, name):
    return urllib.request.urlopen(f"http://{cluster.flag(name, '--metrics')}/metrics", timeout=60).read().decode()


@pytest.mark.parametrize("program", NAMES)
def test_every_program_tells_the_same_version_and_commit(program):
    assert version_of(program) == version_of("baton")


def test_the_list_of_hosts_and_the_metrics_tell_the_version(shared_cluster):
    version, commit = version_of("baton-host")
    assert shared_cluster.run("host", "list").stdout.count(f"{version}+{commit}") == 3
    for name in ("host-0", "controller-0"):
        assert f'baton_build_info{{commit="{commit}",version="{version}"}} 1' in metrics_of(shared_cluster, name)


def test_names_are_read_as_a_file_has_them(shared_cluster, tmp_path):
    saved = "\ufeff# the first rack\r\nhost-0\r\nhost-2  # spare\r\n"
    for arguments in ([saved], ["host-0\r", "host-2\r"], ["host-0, host-2"]):
        listed = shared_cluster.json("host", "list", *arguments)
        assert [host["spec"]["name"] for host in listed] == ["host-0", "host-2"]
    assert "'host/2' is not a name" in shared_cluster.run("host", "list", "host-0", "host/2", status=2).stderr
    baton("certs", "--dir", tmp_path, "--role", "host", input=saved)
    assert sorted(path.name for path in tmp_path.glob("host-*")) == ["host-host-0", "host-host-2"]


def test_a_cluster_with_only_ipv6_addresses_drains_a_host(start_cluster):
    cluster = start_cluster("--store-members", "3")
    state = json.loads((cluster.dir / "cluster.json").read_text())
    for program in state["programs"]:
        cluster.kill(program["name"], signal.SIGTERM)
    (cluster.dir / "cluster.json").write_text(json.dumps(state).replace("127.0.0.1", "[::1]"))
    cluster.start_only(*(program["name"] for program in state["programs"]))
    for host in ("host-0", "host-1", "host-2"):
        cluster.await_state("host", host, "UP")
    cluster.run("vm", "create", "web", "--on", "host-0", "--memory", "4.1 mb", "--timeout", "2 min")
    cluster.run("drain", "host-0")
    assert cluster.json("host", "show", cluster.host_of("web"))["spec"]["peer_address"].startswith("[::1]:")
    assert "baton_vms " in metrics_of(cluster, "controller-0")


def test_a_hangup_stops_no_service(cluster):
    names = ("store-0", "controller-0", "host-0")
    for name in names:
        os.kill(cluster.program(name)["pid"], signal.SIGHUP)
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    assert all(cluster.program(name)["pid"] in cluster.processes(name) for name in names)
