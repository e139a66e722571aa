"""The benchmark's cases are valid workloads, and its report judges runs as it says."""

import re
import threading
import time
import tomllib
from types import SimpleNamespace

import pytest

from bench import cases, draws, report, schedule, verdicts
from bench.__main__ import measure
from bench.contenders import PlainTcp, cores_for
from bench.results import Results
from workload.checker.floor import predicted_floor_s
from workload.load import from_document
from workload.plan import Plan

EVERY_CASE = cases.named("*")
BATON = SimpleNamespace(name="Baton", version="1")
BASELINE = SimpleNamespace(name="Baseline", version="0")
CUBIC, BBR = PlainTcp("cubic", None), PlainTcp("bbr", None)


def workload_of(case):
    return from_document(tomllib.loads(case.as_toml()))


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
        (summary(1.13), "1.13 against 1.13, met"),
        (summary(1.14), "1.14 against 1.13, **missed**"),
        (summary(ok=False), "1.1 against 1.13, **missed**"),
    ],
)
def test_a_target_is_met_only_if_every_run_counts_and_the_worst_meets_it(tmp_path, second_run, verdict):
    (drain,) = cases.named("drain")
    assert f"Drain over floor: {verdict}" in page_for(tmp_path, [(drain, summary()), (drain, second_run)])


def test_a_run_that_does_not_count_is_named_with_what_it_broke(tmp_path):
    (drain,) = cases.named("drain")
    assert "drain, Baton, seed 1: two hosts ran vm-3" in page_for(tmp_path, [(drain, summary(ok=False))])


@pytest.mark.parametrize("ratio, where", [(1.05, "below"), (1.15, "within"), (1.25, "above")])
def test_a_figure_is_placed_against_the_whole_range_of_the_baseline(tmp_path, ratio, where):
    (drain,) = cases.named("drain")
    earlier = Results(tmp_path / "runs.jsonl")
    for figure in (1.1, 1.2):
        earlier.add(drain, BASELINE, seed=1, cores=2, summary=summary(figure))
    assert f"{ratio}, is {where} the baseline's range (1.1 to 1.2)" in page_for(tmp_path, [(drain, summary(ratio))])


def test_cases_are_chosen_by_part_name_or_pattern():
    assert len(cases.named("network")) == 24
    assert [case.name for case in cases.named("bbr-4-*")] == ["bbr-4-stock", "bbr-4-declared"]
    network = workload_of(*cases.named("cubic-4-declared")).network
    assert (network.tenant_flows, network.tenant_cc, network.declared, network.rtt_ms) == (4, "cubic", True, 2)
    assert not cases.named("no-such-case")


@pytest.mark.parametrize(
    "kept, verdict", [(0.45, "met"), (0.44, "missed: tenants_kept"), (None, "missed: tenants_kept")]
)
def test_a_row_misses_if_tenants_kept_too_little_or_were_not_measured(kept, verdict):
    (case,), results = cases.named("bbr-4"), Results(None)
    results.add(case, BATON, seed=1, cores=2, summary=summary() | {"tenants_kept": kept})
    assert list(verdicts.target_rows(results, [case]))[1][-1] == verdict


def test_plain_tcp_runs_every_row_without_faults_but_has_no_bbr_on_a_stock_kernel():
    def left_out(contender):
        return {case.name for case in cases.NETWORK + cases.STOCK if not contender.can_run(case)}

    assert left_out(CUBIC) == {"drain-2000-kills", "drain-2000-faults", "flaky-links", "slow-destination"}
    assert left_out(BBR) - left_out(CUBIC) == {case.name for case in cases.named("*-stock")}


def test_a_case_is_confined_to_its_number_of_cores(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(8, 16)))
    assert cores_for(*cases.named("drain-500-5-cores")) == [8, 9, 10, 11, 12]
    assert len(cores_for(*cases.named("drain-500"))) == 8


@pytest.mark.parametrize(
    "ours, cell, met",
    [
        (summary(1.08), "1.08", "yes"),
        (summary(1.29), "1.29~", "no"),
        (summary(1.3), "1.30*", "no"),
        (summary(ok=False), "1.10!", "no"),
    ],
)
def test_the_short_table_marks_a_miss_and_compares_it_with_the_faster_plain_tcp(ours, cell, met):
    (case,), results = cases.named("real-network"), Results(None)
    for contender, run in ((BATON, summary(1.0)), (BATON, ours), (CUBIC, summary(1.2)), (BBR, summary(1.5))):
        results.add(case, contender, seed=1, cores=2, summary=run)
    assert list(verdicts.short_rows(results, [case])) == [
        ("case", "drain", "pause", "cubic", "bbr", "met"),
        ("real-network", cell, "5", "1.20", "1.50", met),
    ]


def test_the_short_table_of_real_networks_fits_in_2000_characters():
    results = Results(None)
    figures = {"pause_ms": {"p99": 250}, "api_ms": {"p99": 2400}, "attempts_lost": 56, "tenants_kept": 0.21}
    for case in cases.NETWORK:
        for contender in (BATON, BASELINE, CUBIC, BBR):
            results.add(case, contender, 1, 2, summary(1.456, ok=False) | figures | {"cpu_s_per_gib": 2.73})
    assert len(verdicts.as_text(verdicts.short_rows(results, cases.NETWORK), gap=" ")) < 2000


def test_random_networks_are_valid_sized_and_span_the_ranges():
    workloads = [workload_of(cases.drawn(seed)) for seed in range(300)]
    assert workloads[7] == workload_of(*cases.named("random-7"))
    assert all(5.8 < predicted_floor_s(Plan(workload)) < 10.2 for workload in workloads)
    links = [group.link_mbit for workload in workloads for group in workload.hosts]
    assert (min(links), max(links)) == (draws.SLOWEST_MBIT, draws.FASTEST_MBIT)
    queues = [workload.network.queue_ms for workload in workloads]
    assert 0.5 <= min(queues) < 0.7 and 180 < max(queues) <= 200


@pytest.mark.parametrize("tenants", ["limited by link, .* cubic", "uplink .* bbr", "uplink .* tenant share"])
def test_random_networks_have_tenants_on_hosts_own_links_and_on_uplinks(tenants):
    assert sum(bool(re.search(tenants, cases.drawn(seed).description)) for seed in range(100)) >= 3


def test_plain_tcp_runs_on_a_random_network_only_if_baton_was_slow_there_and_excuses_it_only_if_both_kinds_were():
    ratios = {"Baton": [1.9, 2.1, 2.2], "Cubic": [1, 3, 3], "BBR": [1, 1.5, 2.5]}
    contenders = [
        SimpleNamespace(name=name, version="1", can_run=bool, run=lambda _, seed, __, each=each: summary(each[seed]))
        for name, each in ratios.items()
    ]
    drawn, results = [cases.drawn(seed) for seed in range(3)], Results(None)
    measure(drawn, contenders, SimpleNamespace(no_save=True, set=[], first_seed=0, runs=1, jobs=1), results)
    assert [results.contenders(case) for case in drawn] == [["Baton"], list(ratios), list(ratios)]
    [(sentence, _)] = verdicts.draw_summaries(results)
    assert "2 took over 2 times, and on 1 of those so did plain TCP" in sentence


def test_a_random_network_whose_run_does_not_count_is_ranked_worst(tmp_path):
    runs = [summary(1.5), summary(1.01, ok=False), summary(1.1), summary(2.5), summary(1.2)]
    page = page_for(tmp_path, [(cases.drawn(seed), run) for seed, run in enumerate(runs)])
    assert "the median is 1.5 times the floor. 1 do not count. 1 took over 2 times" in page
    assert page.index("| random-1 ") < page.index("| random-3 ") < page.index("| random-0 ")


def test_a_large_case_counts_as_several_jobs():
    running, peaks, lock = [], [], threading.Lock()

    def job(weight):
        def work():
            with lock:
                running.append(weight)
                peaks.append(sum(running))
            time.sleep(0.02)
            with lock:
                running.remove(weight)

        return SimpleNamespace(state_gib=lambda: weight * schedule.STATE_GIB_FOR_ONE_JOB), work

    schedule.run_all([job(weight) for weight in (1, 3, 3, 1, 1, 4, 1)], jobs=4)
    assert len(peaks) == 7 and max(peaks) == 4


def test_every_plot_is_drawn_even_if_figures_are_missing(tmp_path):
    page_for(tmp_path, [(case, run) for case in EVERY_CASE for run in (summary(), {"ok": False, "violations": []})])
    drawn = {plot.stem for plot in (tmp_path / "results").iterdir()}
    assert drawn == {"targets", "qemu", "migrations", "devices"}
