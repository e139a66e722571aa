"""Measures Baton and redraws results.md. Everything takes several hours, 32 cores, 100 GiB and root."""

import argparse
import functools
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from workload import REPOSITORY, CannotRun

from . import cases, schedule, verdicts
from .contenders import PLAIN_TCP, THIS_TREE, Baton, PlainTcp, Qemu, Virsh, Waves, cores_for
from .results import Results
from .roofline import Roofline

# A virtual machine may hand free memory back to its host after a few seconds, and then touches it ten times slower.
# Without a rest, a contender would be fast or slow according to how much the last one had just freed.
REST_S = 10
_CONTENDERS = ("baton", "baseline", *PLAIN_TCP, "waves", "qemu", "virsh", "roofline")
_EXAMPLES = """examples:
  scripts/bench network --against d65fec1                 real networks, in turn with an older commit and plain TCP
  scripts/bench rtt-20 '*-stock' --runs 1 --no-save       some of those rows, once each, only printed
  scripts/bench few-spares --only baton cubic --no-save   only some contenders
  scripts/bench random --draws 40 --jobs 8 --no-save      40 random networks, several at a time
  scripts/bench random-4711 --no-save                     one of them again"""


def parse_arguments():
    parser = argparse.ArgumentParser(
        prog="scripts/bench",
        description=__doc__,
        epilog=_EXAMPLES,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"{', '.join(cases.PARTS)}, random, or a case's name; default: all")
    add("--list", action="store_true", help="only print the cases' names and what they run")
    add("--runs", type=int, default=3, help="of each case that is not random; 0 only redraws (default: 3)")
    add("--draws", type=int, default=200, help="how many networks `random` draws (default: 200)")
    add("--against", metavar="COMMIT", help="also run the programs of that commit, tree or folder, in turn")
    add("--only", nargs="+", choices=_CONTENDERS, default=_CONTENDERS, help="default: all that can run a case")
    add("--first-seed", type=int, default=random.randrange(100, 1_000_000), help="default: a new one")
    add("--jobs", type=int, default=1, help=f"runs at a time; each {schedule.STATE_GIB_FOR_ONE_JOB} GiB of VMs is one")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="for every case; implies --no-save")
    add("--no-save", action="store_true", help="only print the figures, and do not rest between runs")
    add("--out", type=Path, default=REPOSITORY / "build/bench", help="where results.md goes (default: build/bench)")
    arguments = parser.parse_args()
    arguments.no_save |= bool(arguments.set)
    arguments.parts = arguments.parts or [*cases.PARTS, "random"]
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
    if arguments.only != _CONTENDERS and "baseline" in arguments.only and not arguments.against:
        parser.error("--only baseline needs --against")
    if unknown := [part for part in arguments.parts if part != "random" and not cases.named(part)]:
        parser.error(f"there is no part or case {unknown[0]}; see --list")
    return arguments


def chosen_cases(arguments):
    """Each once, in the order given."""
    chosen = {}
    for part in arguments.parts:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.draws)
        for case in map(cases.drawn, seeds) if part == "random" else cases.named(part):
            chosen[case.name] = case
    return list(chosen.values())


def chosen_contenders(arguments):
    this_tree = Baton.this_tree()
    contenders = [this_tree] if "baton" in arguments.only else []
    if arguments.against and "baseline" in arguments.only:
        contenders.append(Baton.at_commit(arguments.against))
        this_tree.share_instruments(contenders[-1])
    contenders += [PlainTcp(algorithm, this_tree) for algorithm in PLAIN_TCP if algorithm in arguments.only]
    contenders += [Roofline(this_tree)] if "roofline" in arguments.only else []
    contenders += [Waves(this_tree)] if "waves" in arguments.only else []
    tunings = dict.fromkeys(tuning for of_case in cases.VIRSH_TUNINGS.values() for tuning in of_case)
    contenders += [Virsh(tuning, this_tree) for tuning in tunings if "virsh" in arguments.only]
    return contenders + [Qemu(channels) for channels in cases.QEMU_CHANNELS if "qemu" in arguments.only]


def measure(chosen, contenders, arguments, results):
    """Replaces the cases' earlier runs. Taking turns shares a machine's moods out evenly."""
    recording = threading.Lock()
    replaced = set()

    def run(case, contender, seed):
        time.sleep(0 if arguments.no_save or case.seed is not None else REST_S)
        summary = contender.run(case, seed, arguments.set)
        with recording:
            if (case.name, contender.name) not in replaced:
                replaced.add((case.name, contender.name))
                results.forget(case, contender)
            results.add(case, contender, seed, len(cores_for(case)), summary)
            print(f"{case.name} {contender.name} seed {seed}: {verdicts.describe(summary)}", flush=True)

    def run_in_turn(case, seed):
        for contender in contenders:
            if contender.can_run(case) and is_wanted(case, contender, results):
                run(case, contender, seed)

    runs = []
    for case in chosen:
        new_seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
        for seed in new_seeds if case.seed is None else [case.seed]:
            runs.append((case, functools.partial(run_in_turn, case, seed)))
    schedule.run_all(runs, arguments.jobs)


def is_wanted(case, contender, results):
    """Plain TCP is spared a random network on which Baton has met the target."""
    if case.seed is None or contender.name not in PLAIN_TCP.values():
        return True
    ours = results.runs(case, THIS_TREE)
    return not ours or verdicts.ratio(ours[0]) > cases.DRAW_OVER_FLOOR


def print_verdicts(chosen, results):
    if any(case.seed is not None for case in chosen):
        for sentence, worst in verdicts.draw_summaries(results):
            print(f"\n{sentence} The worst:\n{verdicts.as_text(worst)}")
    if named := [case for case in chosen if case.seed is None]:
        print(f"\n{verdicts.LEGEND}\n{verdicts.as_text(verdicts.short_rows(results, named), gap=' ')}")


def main():
    arguments = parse_arguments()
    chosen = chosen_cases(arguments)
    if arguments.list:
        print(verdicts.as_text([case.name, case.description] for case in chosen))
        return 0
    results = Results(None if arguments.no_save else arguments.out / "results" / "runs.jsonl")
    if arguments.runs:
        if "random" in arguments.parts:
            results.forget_all_named(cases.DRAW_PREFIX)
        measure(chosen, chosen_contenders(arguments), arguments, results)
    if not arguments.no_save:
        from . import report  # Only now, since Matplotlib takes a second to load.

        report.write(results, arguments.out)
        print(f"Wrote {arguments.out / 'results.md'}")
    print_verdicts(chosen, results)
    return 0 if not arguments.runs or all(run["ok"] for case in chosen for run in results.runs(case, THIS_TREE)) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (subprocess.CalledProcessError, CannotRun) as error:
        sys.exit(f"scripts/bench: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
