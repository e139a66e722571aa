"""Judges cases by their worst run, one line each, for the terminal and for results.md."""

import math
from statistics import median

from . import cases
from .contenders import OTHER_COMMIT, PLAIN_TCP, THIS_TREE
from .figures import TITLES, show
from .results import figure_of

# With the short names that the terminal has room for.
_COLUMNS = {
    "drain_over_floor": "drain",
    "hosts_emptied": "emptied",
    "pause_ms.p99": "pause",
    "attempts_lost": "lost",
    "api_ms.p99": "api",
    "tenants_kept": "kept",
    "cpu_s_per_gib": "cpu",
}
_ROLLOUT_COLUMNS = {"rollout_over_floor": "rollout", "moves_per_vm": "moves"}
_ALL_COLUMNS = _ROLLOUT_COLUMNS | _COLUMNS | {"blackout_ms.p99": "blackout"}
_DRAW_COLUMNS = ("hosts_emptied", "pause_ms.p99", "tenants_kept")
_WORST_DRAWS_SHOWN = 5
# A drain this close to plain TCP's time may have been held back by the machine.
_NEAR_PLAIN_TCP = 1.08
_NOT_COUNTED = "a run does not count"
LEGEND = (
    "Baton's worst drain over floor, share of hosts emptied, pause and API p99 in ms, attempts lost, tenants' share\n"
    "and CPU s a GiB; "
    f"then the others' worst drain. *: missed. ~: missed, but within {_NEAR_PLAIN_TCP} of plain TCP. !: {_NOT_COUNTED}."
)


def describe(run):
    """One run, in a line."""
    figures = {name: figure_of(run, figure) for figure, name in (_ALL_COLUMNS | {"drain_s": "s"}).items()}
    words = [f"{name}={show(value)}" for name, value in figures.items() if value is not None]
    if errors := run.get("unexplained_errors"):
        words.append(f"LOGGED {errors[0][:120]};")
    return " ".join([*words, "counts" if run["ok"] else f"DOES NOT COUNT: {run['violations'][0][:120]}"])


def short_rows(results, measured):
    """A heading, and one row for each case, as LEGEND explains. Columns that would be empty are left out."""
    others = {OTHER_COMMIT: "base", **{name: algorithm for algorithm, name in PLAIN_TCP.items()}}
    columns = _ALL_COLUMNS
    rows = [["case", *columns.values(), *others.values(), "met"]]
    for case in measured:
        ours = [_short_cell(results, case, THIS_TREE, figure) for figure in columns]
        theirs = [_short_cell(results, case, contender, "drain_over_floor") for contender in others]
        met = "no" if _missed(results, case, THIS_TREE) else "yes"
        rows.append([case.name, *ours, *theirs, met if results.runs(case, THIS_TREE) else ""])
    return zip(*(column for column in zip(*rows) if any(column[1:])))


def target_rows(results, measured):
    """A heading, and a row for each case and contender. A cell has the worst run's figure, then the target."""
    yield ["Case", "Contender", *(TITLES[figure] for figure in _COLUMNS), "Runs that count", "Verdict"]
    for case in measured:
        for contender in results.contenders(case):
            runs = results.runs(case, contender)
            cells = [_cell(results, case, contender, figure) for figure in _COLUMNS]
            counted = f"{sum(run['ok'] for run in runs)} of {len(runs)}"
            yield [case.name, contender, *cells, counted, _verdict(results, case, contender)]


def draw_summaries(results):
    """For each Baton: a sentence with the median, and rows for its worst draws."""
    runs = results.all_named(cases.DRAW_PREFIX)
    for contender in (OTHER_COMMIT, THIS_TREE):
        if not (ranked := sorted((run for run in runs if run["contender"] == contender), key=ratio, reverse=True)):
            continue
        slow = [run for run in ranked if run["ok"] and ratio(run) > cases.DRAW_OVER_FLOOR]
        excused = [run for run in slow if (_plain_ratio(runs, run) or 0) > cases.DRAW_OVER_FLOOR]
        sentence = (
            f"{contender}, {len(ranked)} random networks: the median is {show(median(map(ratio, ranked)))} times the "
            f"floor. {sum(not run['ok'] for run in ranked)} do not count. {len(slow)} took over "
            f"{cases.DRAW_OVER_FLOOR} times, and on {len(excused)} of those so did plain TCP."
        )
        heading = [TITLES["drain_over_floor"], "Plain TCP", *map(TITLES.get, _DRAW_COLUMNS), "Case", "Network"]
        yield sentence, [heading] + [_draw_row(run, _plain_ratio(runs, run)) for run in ranked[:_WORST_DRAWS_SHOWN]]


def as_text(rows, gap="  "):
    rows = list(rows)
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join(gap.join(map(str.ljust, row, widths)).rstrip() for row in rows)


def ratio(run):
    """A run that does not count is worse than any that does."""
    return run["drain_over_floor"] if run["ok"] else math.inf


def _plain_ratio(runs, ours):
    """That of the faster kind of plain TCP, on the same case and seed. None if neither ran."""
    same = (run for run in runs if (run["case"], run["seed"]) == (ours["case"], ours["seed"]))
    return min((ratio(run) for run in same if run["contender"] in PLAIN_TCP.values()), default=None)


def _draw_row(run, plain_ratio):
    figures = [ratio(run), plain_ratio, *(figure_of(run, figure) for figure in _DRAW_COLUMNS)]
    cells = ["" if value is None else "does not count" if value == math.inf else show(value) for value in figures]
    return [*cells, run["case"], cases.named(run["case"])[0].description]


def _worst(results, case, contender, figure):
    values = results.values(case, contender, figure)
    return (min if figure in ("tenants_kept", "hosts_emptied") else max)(values, default=None)


def _cell(results, case, contender, figure):
    if (worst := _worst(results, case, contender, figure)) is None:
        return ""
    target = (case.at_most | case.at_least).get(figure)
    return show(worst) + ("" if target is None else f" ({target})")


def _short_cell(results, case, contender, figure):
    worst, missed = _worst(results, case, contender, figure), _missed(results, case, contender)
    is_drain = figure == "drain_over_floor"
    mark = ""
    if is_drain and _NOT_COUNTED in missed:
        mark = "!"
    elif contender == THIS_TREE and worst is not None and figure in missed:
        mark = "~" if is_drain and _is_near_plain_tcp(results, case, contender) else "*"
    if worst is None:
        return mark
    return (f"{worst:.2f}" if isinstance(worst, float) and worst < 10 else f"{worst:.0f}") + mark


def _verdict(results, case, contender):
    if contender in PLAIN_TCP.values():
        return ""
    if not (missed := _missed(results, case, contender)):
        return "met"
    is_near = "drain_over_floor" in missed and _is_near_plain_tcp(results, case, contender)
    return f"missed: {', '.join(missed)}" + (f"; within {_NEAR_PLAIN_TCP} of plain TCP" if is_near else "")


def _is_near_plain_tcp(results, case, contender):
    """Whether every run that missed the drain's target was."""
    runs = results.all_named(case.name)
    slow = [run for run in results.runs(case, contender) if ratio(run) > case.at_most["drain_over_floor"]]
    return all(ratio(run) <= _NEAR_PLAIN_TCP * (_plain_ratio(runs, run) or 0) < math.inf for run in slow)


def _missed(results, case, contender):
    """The names of the figures that are beyond their targets or were not measured."""
    missed = [] if all(run["ok"] for run in results.runs(case, contender)) else [_NOT_COUNTED]
    for figure, most in case.at_most.items():
        if max(results.values(case, contender, figure), default=math.inf) > most:
            missed.append(figure)
    for figure, least in case.at_least.items():
        if min(results.values(case, contender, figure), default=-math.inf) < least:
            missed.append(figure)
    return missed
