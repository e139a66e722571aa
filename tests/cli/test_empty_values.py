"""A script's variable may be empty. The flag that it was for must not take another argument instead."""

import subprocess

import pytest

from support.cluster import PROGRAMS, SMALL, baton, environment

NOBODY = ("--controllers", "127.0.0.1:1", "--insecure", "--timeout", "0")


def test_an_empty_reason_leaves_a_dry_run_dry_and_no_host_out_of_a_drain(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("drain", "host-0", "--reason=", "--dry-run")
    assert cluster.json("vm", "show", "web")["host"] == "host-0" and cluster.json("drain", "list") == []
    cluster.run("drain", "--reason=", "host-0", "host-1")
    assert cluster.json("vm", "show", "web")["host"] == "host-2"


@pytest.mark.parametrize(
    "words, message",
    [
        (["drain", "host-0", "--reason", "--dry-run"], "--reason needs a value"),
        (["drain", "host-0", "--reason", "--parallel=2"], "--reason needs a value"),
        (["drain", "host-0", "--reason", "-w"], "--reason needs a value"),
        (["drain", "host-0", "--idempotency-key=", "--dry-run"], "--idempotency-key: "),
        (["drain", "--rack=", "host-3"], "--rack: "),
        (["drain", "host-0", "--dry-run="], "--dry-run takes no value"),
        (["--token-file=", "vm", "list"], "--token-file: "),
        (["vm", "list", "--config", ""], "--config: "),
        (["vm", "list", "--config="], "--config: "),
    ],
)
def test_a_value_that_is_missing_or_may_not_be_empty_is_refused(words, message):
    assert message in baton(*NOBODY, *words, status=2).stderr


@pytest.mark.parametrize("reason", [["--reason=--dry-run"], ["--reason", "--urgent"], ["--reason", "a="]])
def test_a_value_may_look_like_a_flag(shared_cluster, reason):
    shared_cluster.run("host", "cordon", "host-0", *reason)
    cordons = shared_cluster.json("host", "show", "host-0")["cordons"]
    shared_cluster.run("host", "uncordon", "host-0")
    assert [cordon["reason"] for cordon in cordons] == [reason[-1].removeprefix("--reason=")]


@pytest.mark.parametrize("program", ["baton-controller", "baton-host", "baton-store", "baton-zone", "baton-hollow"])
def test_a_service_reads_its_flags_in_the_same_way(program):
    def run(*words):
        return subprocess.run(
            [PROGRAMS / program, *words], capture_output=True, text=True, timeout=60, env=environment()
        )

    version = run("--certs=", "--version")
    assert version.returncode == 0 and version.stdout.startswith(program)
    refused = run("--certs", "--insecure")
    assert refused.returncode != 0 and "--certs needs a value" in refused.stderr
