"""A device's settings reach its agent with the meaning that the operator gave them, or are refused."""

import subprocess
import time

import pytest
from support.cluster import PATIENCE_S, PROGRAMS
from workload.machine.power_panel import AGENTS

BY_PRESENCE = ["inet4_only", "inet6_only", "ssh", "ssl", "ssl_insecure", "ssl_secure"]
OUTLETS = "fence_test trusted ip=127.0.0.1 plug={} + fence_test trusted ip=127.0.0.2 plug={}"
CLEAN = OUTLETS.format(1, 2)


@pytest.fixture
def call_agent(tmp_path):
    """Calls baton-power as a controller does for a stored device. Returns its answer, and the agent's options."""

    def call(*options, described_by="true"):
        agent, heard = tmp_path / "fence_test", tmp_path / "heard"
        heard.write_text("")
        agent.write_text(
            f'#!/bin/sh\ninput=$(cat)\ntest "$input" = action=metadata && exec {described_by} -o metadata\n'
            f'echo "$input" > {heard}\n'
        )
        agent.chmod(0o755)
        deadline = str(int((time.monotonic() + PATIENCE_S) * 1000))
        words = [PROGRAMS / "baton-power", "status", deadline, agent, "", "", "ip=127.0.0.1", *options]
        done = subprocess.run(["sh", "-c", 'exec "$@" 3>&1', "sh", *words], capture_output=True, start_new_session=True)
        return done.stdout.decode(), dict(line.split("=") for line in heard.read_text().split())

    return call


@pytest.mark.parametrize("flag", BY_PRESENCE)
def test_a_flag_is_passed_only_if_it_is_on(call_agent, flag):
    for word in ("0", "no", "Off", "FALSE"):
        assert call_agent(f"{flag}={word}") == call_agent()
    for word in ("1", "yes", "On", "TRUE"):
        assert call_agent(f"{flag}={word}")[1][flag] == "1"


def test_lanplus_is_passed_when_it_is_off_since_some_agents_default_to_it(call_agent):
    assert call_agent("lanplus=no")[1]["lanplus"] == "0"


@pytest.mark.parametrize(
    "options, why",
    [
        ("ssl=enabled", "ssl must be 1"),
        ("lanplus=2", "lanplus must be 1"),
        ("ssl_secure=1 ssl_insecure=1", "cannot both be on"),
        ("inet4_only=1 inet6_only=yes", "cannot both be on"),
        ("ssl=0 ssl_secure=1", "ssl cannot be off"),
    ],
)
def test_a_flag_that_the_agent_would_ignore_is_refused(call_agent, options, why):
    answer, heard = call_agent(*options.split())
    assert why in answer and not heard


@pytest.mark.parametrize(
    "agent, option, why",
    [("fence_redfish", "ssl=0", "cannot turn ssl off"), ("fence_apc", "ssl=1", "has no option ssl")],
)
def test_a_flag_that_the_agent_cannot_obey_is_refused(call_agent, agent, option, why):
    if not (AGENTS / agent).exists():
        pytest.skip("this machine has no fence agents")
    answer, heard = call_agent(option, described_by=AGENTS / agent)
    assert why in answer and not heard
    obeyed = "ssh=1" if agent == "fence_apc" else "ssl_secure=1"
    assert call_agent(obeyed, "ssl_insecure=0", described_by=AGENTS / agent)[1]


def give(cluster, file, content, **options):
    file.write_bytes(content if isinstance(content, bytes) else content.encode())
    return cluster.run("fencing", "devices", "--from", file, "--no-wait", **options)


def test_a_file_is_read_whole_however_it_was_saved(cluster, tmp_path):
    for content in (
        f"\ufeff# Rack 1\r\n\r\nhost-0 {CLEAN}\r\n",
        f"# Rack 1\rhost-0 {CLEAN}\r",
        f'host-0 {CLEAN} # Renée\'s "new" one'.replace(" ", "\t"),
        f"host-0 '{CLEAN}'\n",
        f'host-0\t"{CLEAN}"  #quoted\n',
        "host-0 " + OUTLETS.format('"1"', "'2'"),
    ):
        give(cluster, tmp_path / "devices", content)
        [method] = cluster.json("host", "show", "host-0")["power"]["methods"]
        assert [device["options"]["plug"] for device in method["devices"]] == ["1", "2"]
        cluster.run("fencing", "devices", "host-0", "--none")


def test_a_file_that_cannot_be_read_whole_is_refused_with_the_cause(cluster, tmp_path):
    for content, why in {
        "\nhost-0 " + OUTLETS.format("Outlet#1", "Outlet#2"): "line 2: no name or value may have a '#'",
        "host-0 " + OUTLETS.format('"Outlet #1"', 2): "line 1: quotes may enclose only",
        f"host-0\u00a0{CLEAN}": "no-break space",
        f"host-0 {CLEAN}".encode("utf-16"): "not UTF-8",
    }.items():
        assert why in give(cluster, tmp_path / "devices", content, status=2).stderr
    assert cluster.json("fencing", "show")["hosts_with_devices"] == 0
