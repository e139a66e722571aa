"""Measures Baton and redraws results.md. Everything takes several hours, 32 cores, 100 GiB and root."""

import argparse
import functools
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from workload import REPOSITORY, CannotRun

from . import cases, schedule, verdicts
from .contenders import Baton, Qemu
from .figures import TITLES, show
from .results import Results

# A virtual machine may hand free memory back to its host after a few seconds, and then touches it ten times slower.
# Without a rest, a contender would be fast or slow according to how much the last one had just freed.
REST_S = 10
_EXAMPLES = """examples:
  scripts/bench network --against d48674e              the table of real networks, in turn with an older commit
  scripts/bench rtt-5 'cubic-*' --runs 1 --no-save     some of its rows, once each, only printed
  scripts/bench random --draws 40 --jobs 8 --no-save   40 random networks, several at a time
  scripts/bench random-4711 --no-save                  one of them again"""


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
    add("--first-seed", type=int, default=random.randrange(100, 1_000_000), help="default: a new one")
    add("--jobs", type=int, default=1, help=f"runs at a time; each {schedule.STATE_GIB_FOR_ONE_JOB} GiB of VMs is one")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="for every case; implies --no-save")
    add("--no-save", action="store_true", help="only print the figures, and do not rest between runs")
    add("--out", type=Path, default=REPOSITORY / "docs", help="where results.md goes (default: docs)")
    arguments = parser.parse_args()
    arguments.no_save |= bool(arguments.set)
    arguments.parts = arguments.parts or [*cases.PARTS, "random"]
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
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


def measure(chosen, arguments, results):
    """Replaces the cases' earlier runs. Taking turns shares a machine's moods out evenly."""
    batons = [Baton.this_tree(), *([Baton.at_commit(arguments.against)] if arguments.against else [])]
    recording = threading.Lock()
    replaced = set()

    def run(case, contender, seed):
        time.sleep(0 if arguments.no_save or case.seed is not None else REST_S)
        summary = contender.run(case, seed, arguments.set)
        with recording:
            if (case.name, contender.name) not in replaced:
                replaced.add((case.name, contender.name))
                results.forget(case, contender)
            results.add(case, contender, seed, len(os.sched_getaffinity(0)), summary)
            print(f"{case.name}, {contender.name}, seed {seed}: {describe(summary)}", flush=True)
            counted.append(summary["ok"])

    runs, counted = [], []
    for case in chosen:
        qemus = [Qemu(channels) for channels in cases.QEMU_CHANNELS] if case is cases.ONE_VM else []
        new_seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
        for seed in new_seeds if case.seed is None else [case.seed]:
            runs += [(case, functools.partial(run, case, contender, seed)) for contender in batons + qemus]
    schedule.run_all(runs, arguments.jobs)
    return all(counted)


def describe(summary):
    figures = {name: summary.get(name) for name in ("drain_s", "drain_over_floor", "tenants_kept", "cpu_s_per_gib")}
    figures["pause_ms.max"] = (summary.get("pause_ms") or {}).get("max")
    words = [f"{TITLES[name]}: {show(value)}" for name, value in figures.items() if value is not None]
    return "; ".join(words if summary["ok"] else [*words, f"DOES NOT COUNT: {summary['violations'][0][:200]}"])


def print_verdicts(chosen, results):
    if with_targets := [case for case in chosen if case.seed is None and case.at_most]:
        print("\nThe worst run, and in brackets the target:")
        print(verdicts.as_text(verdicts.target_rows(results, with_targets)))
    if any(case.seed is not None for case in chosen):
        for sentence, worst in verdicts.draw_summaries(results):
            print(f"\n{sentence} The worst:\n{verdicts.as_text(worst)}")


def main():
    arguments = parse_arguments()
    chosen = chosen_cases(arguments)
    if arguments.list:
        print(verdicts.as_text([case.name, case.description] for case in chosen))
        return 0
    results = Results(None if arguments.no_save else arguments.out / "results" / "runs.jsonl")
    all_count = True
    if arguments.runs:
        if "random" in arguments.parts:
            results.forget_all_named(cases.DRAW_PREFIX)
        all_count = measure(chosen, arguments, results)
    print_verdicts(chosen, results)
    if not arguments.no_save:
        from . import report  # Only now, since Matplotlib takes a second to load.

        report.write(results, arguments.out)
        print(f"Wrote {arguments.out / 'results.md'}")
    return 0 if all_count else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (subprocess.CalledProcessError, CannotRun) as error:
        sys.exit(f"scripts/bench: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
