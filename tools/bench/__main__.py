"""Measures Baton and redraws results.md. Everything takes about two hours, 32 cores, 100 GiB and root."""

import argparse
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from workload import REPOSITORY

from . import cases, report
from .contenders import Baton, Qemu
from .figures import TITLES, show
from .results import Results

# A virtual machine may hand free memory back to its host after a few seconds, and then touches it ten times slower.
# Without a rest, a contender would be fast or slow according to how much the last one had just freed.
REST_S = 10


def parse_arguments():
    parser = argparse.ArgumentParser(prog="scripts/bench", description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"any of {', '.join(cases.PARTS)}; default: all")
    parser.add_argument("--runs", type=int, default=3, help="of each case; 0 only redraws (default: 3)")
    parser.add_argument("--against", metavar="COMMIT", help="also build that commit (or folder), and run it in turn")
    parser.add_argument("--first-seed", type=int, default=random.randrange(100, 1_000_000), help="default: a new one")
    parser.add_argument("--out", type=Path, default=REPOSITORY / "docs", help="where results.md goes (default: docs)")
    arguments = parser.parse_args()
    if unknown := set(arguments.parts) - set(cases.PARTS):
        parser.error(f"there is no part {unknown.pop()}; choose from {', '.join(cases.PARTS)}")
    return arguments


def measure(case, contenders, seeds, results):
    """Replaces the case's earlier runs. Taking turns shares a machine's moods out evenly.

    Returns whether every run counts.
    """
    all_count = True
    for contender in contenders:
        results.forget(case, contender)
    for seed in seeds:
        for contender in contenders:
            time.sleep(REST_S)
            summary = contender.run(case, seed)
            results.add(case, contender, seed, len(os.sched_getaffinity(0)), summary)
            print(f"{case.name}, {contender.name}, seed {seed}: {describe(summary)}", flush=True)
            all_count &= summary["ok"]
    return all_count


def describe(summary):
    figures = {name: summary.get(name) for name in ("drain_s", "drain_over_floor", "cpu_s_per_gib")}
    figures["pause_ms.max"] = (summary.get("pause_ms") or {}).get("max")
    words = [f"{TITLES[name]}: {show(value)}" for name, value in figures.items() if value is not None]
    return "; ".join(words if summary["ok"] else [*words, f"DOES NOT COUNT: {summary['violations']}"])


def main():
    arguments = parse_arguments()
    results = Results(arguments.out / "results" / "runs.jsonl")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    all_count = True
    if seeds:
        batons = [Baton.this_tree(), *([Baton.at_commit(arguments.against)] if arguments.against else [])]
        for part in arguments.parts or cases.PARTS:
            qemus = [Qemu(channels) for channels in cases.QEMU_CHANNELS] if part == "one-vm" else []
            for case in cases.PARTS[part]:
                all_count &= measure(case, batons + qemus, seeds, results)
    report.write(results, arguments.out)
    print(f"Wrote {arguments.out / 'results.md'}")
    return 0 if all_count else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except subprocess.CalledProcessError as error:
        sys.exit(f"scripts/bench: {error}")
