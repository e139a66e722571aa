"""The benchmark's cases are valid workloads, and its report judges runs as it says."""

from types import SimpleNamespace

import pytest

from bench import cases
from bench.results import Results
from workload.load import load

pytest.importorskip("matplotlib", reason="the report needs it: run `scripts/install bench`")
from bench import report  # noqa: E402

EVERY_CASE = [case for part in cases.PARTS.values() for case in part]
BATON = SimpleNamespace(name="Baton", version="1")
BASELINE = SimpleNamespace(name="Baseline", version="0")


def workload_of(case):
    path, *settings = case.arguments()
    return load(path, overrides=settings[1::2])


def summary(ratio=1.1, ok=True):
    return {
        "ok": ok,
        "violations": [] if ok else ["two hosts ran vm-3"],
        "drain_s": 1,
        "drain_over_floor": ratio,
        "pause_ms": {"p50": 2, "p99": 5, "max": 6},
        "cpu_s_per_gib": None,
        "peak_rss_mib": {"agent": 30},
    }


def page_for(folder, runs):
    results = Results(folder / "runs.jsonl")
    for case, run in runs:
        results.add(case, BATON, seed=1, cores=2, summary=run)
    report.write(Results(folder / "runs.jsonl"), folder)
    return (folder / "results.md").read_text()


@pytest.mark.parametrize("case", EVERY_CASE, ids=lambda case: case.name)
def test_every_case_is_a_valid_workload(case):
    workload_of(case)


def test_the_device_series_changes_the_number_of_devices_and_not_their_state():
    for count, case in cases.BY_DEVICES.items():
        devices = workload_of(case).vms[0].devices[0]
        assert (devices.count, devices.count * devices.state_mib) == (count, pytest.approx(6))


@pytest.mark.parametrize(
    "second_run, verdict",
    [
        (summary(1.2), "1.2 against 1.2, met"),
        (summary(1.3), "1.3 against 1.2, **missed**"),
        (summary(ok=False), "1.1 against 1.2, **missed**"),
    ],
)
def test_a_target_is_met_only_if_every_run_counts_and_the_worst_meets_it(tmp_path, second_run, verdict):
    (drain,) = cases.PARTS["drain"]
    assert f"Drain over floor: {verdict}" in page_for(tmp_path, [(drain, summary()), (drain, second_run)])


def test_a_run_that_does_not_count_is_named_with_what_it_broke(tmp_path):
    (drain,) = cases.PARTS["drain"]
    assert "drain, Baton, seed 1: two hosts ran vm-3" in page_for(tmp_path, [(drain, summary(ok=False))])


@pytest.mark.parametrize("ratio, where", [(1.05, "below"), (1.15, "within"), (1.25, "above")])
def test_a_figure_is_placed_against_the_whole_range_of_the_baseline(tmp_path, ratio, where):
    (drain,) = cases.PARTS["drain"]
    earlier = Results(tmp_path / "runs.jsonl")
    for figure in (1.1, 1.2):
        earlier.add(drain, BASELINE, seed=1, cores=2, summary=summary(figure))
    assert f"{ratio}, is {where} the baseline's range (1.1 to 1.2)" in page_for(tmp_path, [(drain, summary(ratio))])


def test_every_plot_is_drawn_even_if_figures_are_missing(tmp_path):
    page_for(tmp_path, [(case, run) for case in EVERY_CASE for run in (summary(), {"ok": False, "violations": []})])
    drawn = {plot.stem for plot in (tmp_path / "results").iterdir()}
    assert drawn == {"targets", "qemu", "migrations", "devices"}
