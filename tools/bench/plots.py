"""Draws the plots. A bar or a line is the median, and each dot is a run."""

from statistics import median

import matplotlib
from matplotlib.figure import Figure

from .cases import ONE_VM, TARGETS
from .contenders import OTHER_COMMIT, PLAIN_TCP, THIS_TREE
from .figures import AGAINST_QEMU, COSTS, TITLES

_COLOURS = {THIS_TREE: "#1f6feb", OTHER_COMMIT: "#9aa4b2"}
_QEMU_COLOUR = "#e3903c"

matplotlib.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "font.size": 9})


def _panels(count, height=2.6):
    figure = Figure(figsize=(10, height), layout="constrained")
    return figure, figure.subplots(1, count)


def _bar(axes, position, values, contender, thickness):
    if values:
        axes.barh(position, median(values), thickness, color=_COLOURS.get(contender, _QEMU_COLOUR), label=contender)
        axes.plot(values, [position] * len(values), "k.", markersize=4)


def _add_legend(figure, axes):
    handles, labels = axes.get_legend_handles_labels()
    unique = dict(zip(labels, handles))
    axes.legend(unique.values(), unique.keys(), frameon=False)
    return figure


def targets(results):
    figure, panels = _panels(2)
    for axes, name in zip(panels, ("drain_over_floor", "pause_ms.p99")):
        for row, case in enumerate(TARGETS):
            for offset, contender in ((-0.18, THIS_TREE), (0.18, OTHER_COMMIT)):
                _bar(axes, row + offset, results.values(case, contender, name), contender, 0.34)
            ceiling = case.at_most.get(name) or case.at_most["pause_ms.max"]
            axes.vlines(ceiling, row - 0.42, row + 0.42, color="#cf222e", label="Target")
        axes.set(title=TITLES[name], yticks=range(len(TARGETS)), yticklabels=[case.name for case in TARGETS])
        axes.invert_yaxis()
    return _add_legend(figure, panels[-1])


def against_qemu(results):
    figure, panels = _panels(len(AGAINST_QEMU), height=2)
    contenders = [name for name in results.contenders(ONE_VM) if name not in PLAIN_TCP.values()]
    for axes, name in zip(panels, AGAINST_QEMU):
        for row, contender in enumerate(contenders):
            _bar(axes, row, results.values(ONE_VM, contender, name), contender, 0.7)
        axes.set(title=TITLES[name], yticks=[], ylim=(len(contenders) - 0.5, -0.5))
    panels[0].set_yticks(range(len(contenders)), contenders)
    return figure


def growth(results, cases, label):
    """`cases` maps each count to its case."""
    figure, panels = _panels(len(COSTS))
    for axes, name in zip(panels, COSTS):
        for contender, colour in _COLOURS.items():
            measured = {n: values for n, case in cases.items() if (values := results.values(case, contender, name))}
            if measured:
                axes.plot(list(measured), [median(runs) for runs in measured.values()], color=colour, label=contender)
            for count, values in measured.items():
                axes.plot([count] * len(values), values, ".", color=colour)
        axes.set(title=TITLES[name], xlabel=label, xscale="log", ylim=(0, axes.get_ylim()[1] * 1.1))
        axes.set_xticks(list(cases), list(map(str, cases)))
        axes.minorticks_off()
    return _add_legend(figure, panels[0])
