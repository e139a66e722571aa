"""Writes results.md and its plots."""

from functools import partial
from statistics import median

from . import cases, plots, verdicts
from .contenders import OTHER_COMMIT, QEMU, THIS_TREE
from .figures import AGAINST_QEMU, COSTS, TITLES, show

_INTRODUCTION = """# Results

`scripts/bench` writes this page from [every run's figures](results/runs.jsonl). Contenders run in turn on one machine,
with TLS on and the same new seeds. A cell holds each run's figure. A run counts if it broke no promise
([the rules](../../workloads/README.md)), and a target is met only if every run counts and the worst meets it.
[The journal](../../journal/baseline.md) says what the figures mean."""

_WITH_START_UP = ("drain_s", "destination_start_s", "pause_ms.max", "cpu_s_per_gib", "destination_start_cpu_s_per_gib")
_DRAIN = (
    "drain_s",
    "drain_over_floor",
    "hosts_emptied",
    "pause_ms.p50",
    "pause_ms.p99",
    "pause_ms.max",
    "cpu_s_per_gib",
)
_TAIL = (
    "faults",
    "peak_at_once",
    "drain_over_floor",
    "hosts_emptied",
    "pause_ms.p50",
    "pause_ms.p99",
    "pause_ms.max",
    "pause_without_fault_ms.p99",
    "pause_without_fault_ms.max",
    "migration_s.p99",
    "outage_after_heal_s.p99",
)


def write(results, folder):
    (folder / "results").mkdir(parents=True, exist_ok=True)
    paragraphs = [_INTRODUCTION, f"Cores: {', '.join(map(str, results.core_counts()))}. " + _broken_promises(results)]
    for title, measured, section in (
        ("On real networks", cases.NETWORK, _networks),
        ("On a stock kernel", cases.STOCK, partial(_worst_runs, cases.STOCK)),
        ("With capacities declared", cases.DECLARED, partial(_worst_runs, cases.DECLARED)),
        ("Every public drain", cases.PUBLIC, partial(_worst_runs, cases.PUBLIC)),
        ("Drains", cases.TARGETS, _drains),
        ("Fast hosts", cases.FAST_HOSTS, _fast_hosts),
        ("One VM, against QEMU", [cases.ONE_VM], _one_vm),
        ("2,000 migrations under faults", [cases.WITH_FAULTS], _under_faults),
        (
            "From 20 to 2,000 migrations",
            cases.BY_MIGRATIONS.values(),
            partial(_growth, "migrations", cases.BY_MIGRATIONS),
        ),
        ("From 1 to 16 devices", cases.BY_DEVICES.values(), partial(_growth, "devices", cases.BY_DEVICES)),
        ("Rollouts", cases.ROLLOUTS, _rollouts),
        ("Dead hosts", cases.FENCING, partial(_worst_runs, cases.FENCING)),
        ("A cell of 10,000 hosts", cases.CELL, partial(_worst_runs, cases.CELL)),
        ("Real guests, against virsh", cases.REAL_GUESTS, _real_guests),
    ):
        is_measured = any(results.contenders(case) for case in measured)
        paragraphs += [f"## {title}", *(section(results, folder) if is_measured else ["Not measured."])]
    paragraphs += ["## Random networks", *(list(_draws(results)) or ["Not measured."])]
    (folder / "results.md").write_text("\n\n".join(paragraphs) + "\n")


def _networks(results, folder):
    yield (
        "The worst run, and in brackets the target. `scripts/bench network --list` says what each case runs.\n"
        "Cubic and BBR are [plain TCP](../../workloads/README.md#plain-tcp), which only copies the same bytes.\n"
        "[The journal](../../journal/real-networks.md#the-table) says on which machines, and how busy they were."
    )
    yield from _worst_runs(cases.NETWORK, results, folder)


def _worst_runs(measured, results, _folder):
    yield _markdown(verdicts.target_rows(results, measured))


def _draws(results):
    for sentence, worst in verdicts.draw_summaries(results):
        yield f"{sentence} The worst, which `scripts/bench CASE --no-save` runs again:"
        yield _markdown(worst)


def _markdown(rows):
    heading, *body = rows
    return "\n".join("| " + " | ".join(row) + " |" for row in [heading, ["---"] * len(heading), *body])


def _drains(results, folder):
    yield _picture(folder, "targets", plots.targets(results))
    yield from (_against_target(results, case) for case in cases.TARGETS if results.contenders(case))


def _fast_hosts(results, _folder):
    yield "The roofline is `baton-roofline`, which moves and hashes the same bytes over TLS, on loopback and with no protocol."
    yield _table(results, cases.FAST_HOSTS, (*_DRAIN, "guest_lost_ms.max"))
    for case in cases.FAST_HOSTS:
        yield "\n".join([f"{case.name}:", "", *_verdicts(results, case)])


def _rollouts(results, _folder):
    for case in filter(results.contenders, cases.ROLLOUTS):
        yield _table(results, [case], dict.fromkeys(("rollout_s", *case.at_most, "pause_ms.p99")))
        yield "\n".join(_verdicts(results, case))


def _real_guests(results, _folder):
    yield "The guests were emulated. virsh is named by its --virsh: workloads/README.md explains that."
    figures = ("drain_s", "drain_over_floor", "hosts_emptied", "pause_ms.p99", "blackout_ms.p50", "blackout_ms.p99")
    yield _table(results, cases.REAL_GUESTS, figures)
    for case in filter(results.contenders, cases.REAL_GUESTS):
        if case.at_most and case is not cases.WITHOUT_DEVICES:
            yield "\n".join(_verdicts(results, case))


def _one_vm(results, folder):
    yield _picture(folder, "qemu", plots.against_qemu(results))
    yield _table(results, [cases.ONE_VM], _WITH_START_UP)
    yield _against_qemu(results)


def _under_faults(results, _folder):
    yield _table(results, [cases.DRAIN_2000, cases.WITH_FAULTS], _TAIL)
    yield "\n".join(_verdicts(results, cases.WITH_FAULTS))


def _growth(name, series, results, folder):
    yield _picture(folder, name, plots.growth(results, series, name))
    yield _table(results, series.values(), ("drain_s", *COSTS))


def _picture(folder, name, figure):
    figure.savefig(folder / "results" / f"{name}.png", dpi=110)
    return f"![{name}](results/{name}.png)"


def _table(results, measured, figures):
    rows = [["Case", "Contender", "Seeds", "Runs that count", *(TITLES[figure] for figure in figures)]]
    for case in measured:
        for contender in results.contenders(case):
            runs = results.runs(case, contender)
            counted = f"{sum(run['ok'] for run in runs)} of {len(runs)}"
            cells = [", ".join(map(show, results.values(case, contender, figure))) for figure in figures]
            seeds = ", ".join(str(run["seed"]) for run in runs)
            rows.append([case.name, f"{contender} ({runs[0]['version']})", seeds, counted, *cells])
    return _markdown(rows)


def _verdict(results, case, figure, limit, worst=max):
    values = results.values(case, THIS_TREE, figure)
    if not values:
        return f"- {TITLES[figure]}: not measured."
    counts = all(run["ok"] for run in results.runs(case, THIS_TREE))
    is_beyond = worst(*values, limit) != limit
    if is_beyond:
        verdict = "**missed**"
    else:
        verdict = "met" if counts else "**missed**, but only because a run does not count"
    return f"- {TITLES[figure]}: {show(worst(values))} against {show(limit)}, {verdict}."


def _against_baseline(results, case, figure):
    ours, theirs = (results.values(case, contender, figure) for contender in (THIS_TREE, OTHER_COMMIT))
    if not ours or not theirs:
        return ""
    middle, low, high = median(ours), min(theirs), max(theirs)
    where = "below" if middle < low else "above" if middle > high else "within"
    return f" The median, {show(middle)}, is {where} the baseline's range ({show(low)} to {show(high)})."


def _verdicts(results, case):
    ceilings = [
        _verdict(results, case, figure, limit) + _against_baseline(results, case, figure)
        for figure, limit in case.at_most.items()
    ]
    return ceilings + [_verdict(results, case, figure, limit, worst=min) for figure, limit in case.at_least.items()]


def _against_target(results, case):
    figures = dict.fromkeys((*_DRAIN, *case.at_most, *case.at_least))
    return "\n\n".join([f"### {case.name}", _table(results, [case], figures), "\n".join(_verdicts(results, case))])


def _broken_promises(results):
    lines = [
        f"- {run['case']}, {run['contender']}, seed {run['seed']}: {'; '.join(run['violations'])}"
        for run in results.not_counted()
    ]
    return "These runs do not count:\n\n" + "\n".join(lines) if lines else "Every run counts."


def _against_qemu(results):
    case = cases.ONE_VM
    qemus = [name for name in results.contenders(case) if name.startswith(QEMU)]
    times = {name: values for name in qemus if (values := results.values(case, name, "drain_s"))}
    if not times:
        return "QEMU completed no run."
    best = min(times, key=lambda name: median(times[name]))
    lines = [_verdict(results, case, figure, max(results.values(case, best, figure))) for figure in AGAINST_QEMU]
    return (
        "Time and CPU include starting the destination and allocating its memory, which QEMU does first and Baton\n"
        f"does meanwhile. CPU includes the guest. Worst run against worst run of the fastest QEMU ({best}):\n\n"
        + "\n".join(lines)
    )
