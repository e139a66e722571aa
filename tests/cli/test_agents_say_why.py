"""An agent that no controller lets in says why: as it starts, if its flags are the cause, and otherwise in its log."""

import signal
import subprocess
import urllib.request

import pytest
from support.cluster import PATIENCE_S, PROGRAMS, eventually
from support.rogue_host import RogueHost
from support.store import await_log, logged


@pytest.mark.parametrize(
    "flags, cause",
    [
        (["--label", ",".join(f"k{n}=v" for n in range(257))], "labels has 257 elements; it may have 256 at most"),
        (["--label", "note=" + "x" * 2000], "has 2000 bytes; it may have 1024 at most"),
        (["--label", ",".join(f"k{n}={'x' * 100}" for n in range(200))], "more than 16 KiB"),
        (["--models", ",".join(f"m{n}" for n in range(257))], "device_models has 257 elements"),
        (["--site", "Z\u00fcrich".encode("latin-1")], "not UTF-8"),
    ],
    ids=["labels", "one label", "all labels", "models", "encoding"],
)
def test_flags_that_a_controller_would_refuse_stop_it_at_its_start(tmp_path, flags, cause):
    places = [word for flag in ("--data-dir", "--run-dir", "--storage-dir") for word in (flag, tmp_path / flag[2:])]
    usual = "--name a --rack r --slots 1 --listen 127.0.0.1:1 --controllers 127.0.0.1:2 --insecure".split()
    done = subprocess.run([PROGRAMS / "baton-host", *usual, *places, *flags], capture_output=True, timeout=PATIENCE_S)
    assert done.returncode != 0 and cause.encode() in done.stderr


def test_a_hello_that_is_over_a_bound_is_answered_with_the_reason_and_its_host_shows_that(cluster):
    with RogueHost(cluster, "host-0", answers_challenges=False, version="9" * 2000) as stranger:
        assert not stranger.welcome and "version has 2000 bytes" in stranger.call.details()
    eventually(lambda: "2000 bytes" in cluster.json("host", "show", "host-0")["refused_agent"], "the refusal")


def test_it_logs_that_it_is_revoked_and_does_not_repeat_that_at_each_call(cluster):
    def failed_calls():
        page = urllib.request.urlopen(f"http://{cluster.flag('host-0', '--metrics')}/metrics", timeout=PATIENCE_S)
        return sum(float(line.split()[1]) for line in page.read().decode().splitlines() if "call_failed" in line)

    cluster.kill("host-0", signal.SIGTERM)
    cluster.run("revoke", "host:host-0")
    cluster.start_only("host-0")
    await_log(cluster, "host-0", "revoked")
    eventually(lambda: failed_calls() >= 10, "ten calls")
    assert logged(cluster, "host-0", "call_failed") < 5
