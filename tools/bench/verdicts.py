"""Judges cases by their worst run, one line each, for the terminal and for results.md."""

import math
from statistics import median

from . import cases
from .figures import show

_COLUMNS = {"drain_over_floor": "Drain over floor", "pause_ms.p99": "Pause p99, ms", "tenants_kept": "Tenants kept"}
_WORST_DRAWS_SHOWN = 5


def target_rows(results, measured):
    """A heading, and a row for each case and contender. A cell has the worst run's figure, then the target."""
    yield ["Case", "Contender", *_COLUMNS.values(), "Runs that count", "Verdict"]
    for case in measured:
        for contender in results.contenders(case):
            runs = results.runs(case, contender)
            cells = [_cell(results, case, contender, figure) for figure in _COLUMNS]
            counted = f"{sum(run['ok'] for run in runs)} of {len(runs)}"
            missed = _missed(results, case, contender)
            yield [case.name, contender, *cells, counted, f"missed: {', '.join(missed)}" if missed else "met"]


def draw_summaries(results):
    """For each contender: a sentence with the median, and rows for its worst draws."""
    runs = results.all_named(cases.DRAW_PREFIX)
    for contender in dict.fromkeys(run["contender"] for run in runs):
        ranked = sorted((run for run in runs if run["contender"] == contender), key=_ratio, reverse=True)
        beyond = sum(_ratio(run) > cases.DRAW_OVER_FLOOR for run in ranked)
        sentence = (
            f"{contender}, {len(ranked)} random networks: the median is {show(median(map(_ratio, ranked)))} times the "
            f"floor. {beyond} took over {cases.DRAW_OVER_FLOOR} times or do not count."
        )
        rows = [[*_COLUMNS.values(), "To repeat", "Network"]]
        yield sentence, rows + [_draw_row(run) for run in ranked[:_WORST_DRAWS_SHOWN]]


def as_text(rows):
    rows = list(rows)
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def _ratio(run):
    """A run that does not count is worse than any that does."""
    return run["drain_over_floor"] if run["ok"] else math.inf


def _draw_row(run):
    figures = (run.get("pause_ms", {}).get("p99"), run.get("tenants_kept"))
    cells = [show(_ratio(run)) if run["ok"] else "does not count", *("" if x is None else show(x) for x in figures)]
    return [*cells, f"scripts/bench {run['case']} --no-save", cases.named(run["case"])[0].description]


def _cell(results, case, contender, figure):
    if not (values := results.values(case, contender, figure)):
        return ""
    worst = min(values) if figure == "tenants_kept" else max(values)
    target = (case.at_most | case.at_least).get(figure)
    return show(worst) + (f" ({target})" if target else "")


def _missed(results, case, contender):
    """The names of the figures that are beyond their targets or were not measured."""
    missed = [] if all(run["ok"] for run in results.runs(case, contender)) else ["a run does not count"]
    for figure, most in case.at_most.items():
        if max(results.values(case, contender, figure), default=math.inf) > most:
            missed.append(figure)
    for figure, least in case.at_least.items():
        if min(results.values(case, contender, figure), default=-math.inf) < least:
            missed.append(figure)
    return missed
