"""A hollow fleet whose shares are separate runners, which have only the network in common."""

import os
import random
import signal
from pathlib import Path

import pytest

from support.cluster import eventually
from support.workloads import events_in, finish, start_workload, summary_in
from workload.split import merge

WORKLOAD = Path(__file__).with_name("split-hollow.toml")
SHARES = range(6)


@pytest.mark.parametrize("cells", [1, 2])
def test_each_share_inflicts_its_own_part_of_the_faults(tmp_path, cells):
    def start(out, *flags):
        return start_workload(WORKLOAD, out, "--set", f"cells={cells}", *flags)

    network = f"127.{random.randrange(128, 255)}.{random.randrange(256)}"
    flags = ["--machines", ",".join(f"{network}.{share + 1}" for share in SHARES), "--certs", tmp_path / "certs"]
    folders = [tmp_path / f"share{share}" for share in SHARES]
    finish(start(tmp_path / "certs", "--make-certs"))
    runners = [start(folders[share], *flags, "--share", str(share)) for share in SHARES]
    try:
        finish(runners[0])
        for folder in folders[1:]:
            os.kill(int((folder / "pid").read_text()), signal.SIGUSR1)
        last_looks = [folder / "events.jsonl" for folder in folders[1:]]
        eventually(lambda: all('"ev":"machine"' in each.read_text() for each in last_looks), "the last looks")
    finally:
        for runner in runners:
            runner.terminate()
        for runner in runners:
            runner.wait()
    finish(start(tmp_path / "out", "--merge", *folders))

    summary = summary_in(tmp_path / "out")
    struck = {event["kind"]: sorted(event["hosts"]) for event in events_in(tmp_path / "out") if event["ev"] == "fault"}
    assert summary["faults"] == 3
    assert (struck["destroy"], struck["crash"]) == (["dark-0", "dark-1"], ["controller0", "controller1"])
    assert summary["completed"] >= 14
    assert summary["rollout_s"] and summary["restart_s"]["max"] >= 2


@pytest.mark.parametrize(("overlap_s", "order"), [(0.01, ["old", "old", "new"]), (0.2, ["old", "new", "old"])])
def test_only_an_overlap_within_the_clock_error_is_put_in_order(overlap_s, order):
    life = [
        {"t": 0, "ev": "share", "share": 1, "nodes": []},
        {"t": 1, "ev": "hollow_run", "vm": "vm", "host": "old", "from": "boot"},
        {"t": 2, "ev": "hollow_run", "vm": "vm", "host": "new", "from": "migration"},
        {"t": 2 + overlap_s, "ev": "hollow_stop", "vm": "vm", "host": "old"},
    ]
    assert [event["host"] for event in merge.combine([[life]], (), 0.05) if "vm" in event] == order


def test_a_measured_clock_is_corrected(tmp_path):
    events = tmp_path / "events.jsonl"
    events.write_text('{"t":1,"ev":"share","share":1,"since_1970":100}\n{"t":2,"ev":"api_calls","due":[1.5]}\n')
    [[_, calls]] = merge.read_share(events, [0, 250])
    assert (calls["t"], calls["due"]) == (101.75, [101.25])
