"""Runs the scripts of tests/lab, each in a fresh lab, and counts how they end. None is run again, whatever happens."""

import collections
import dataclasses
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import CACHE, REPOSITORY, LabError
from .machines import HOSTS
from .scenario import Verdict

SCRIPTS = REPOSITORY / "tests/lab"
RESULTS = CACHE / "results"
LONGEST_STEP_S = 1200
CORES_A_LAB = 6
BYTES_A_LAB = 8 << 30


@dataclasses.dataclass(frozen=True)
class Scenario:
    script: Path
    hosts: str
    control: bool
    # Its bug is known, and expected to show.
    is_open: bool


def labs_that_fit() -> int:
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(len(os.sched_getaffinity(0)) // CORES_A_LAB, memory // BYTES_A_LAB))


def choose(names: list[str], hosts: str, control: bool) -> list[Scenario]:
    """A script that needs certain hosts names them in SYSTEMS. The others get `hosts`."""
    scripts = {path.stem: path for path in sorted(SCRIPTS.glob("incidents/*.py" if control else "*/*.py"))}
    if unknown := set(names) - scripts.keys():
        raise LabError(f"there is no scenario {', '.join(unknown)}; there are {', '.join(scripts)}")
    still_open = re.findall(r"^[\w-]+", (SCRIPTS / "open.txt").read_text(), re.M)
    chosen = []
    for name in names or scripts:
        needs = re.search(r'^SYSTEMS = "(.+)"', scripts[name].read_text(), re.M)
        chosen.append(
            Scenario(scripts[name], needs[1] if needs else hosts, control, name in still_open and not control)
        )
    return chosen


def run_one(scenario: Scenario, folder: Path, interrupted: threading.Event) -> Verdict:
    with open(f"{folder}.log", "w") as log:

        def lab(*words: object, output: Path | None = None) -> int | None:
            command = [str(word) for word in (REPOSITORY / "scripts/lab", *words)]
            with open(output or log.name, "a") as file:
                try:
                    return subprocess.call(
                        command,
                        env=os.environ | {"LAB_DIR": str(folder)},
                        stdin=subprocess.DEVNULL,
                        stdout=file,
                        stderr=file,
                        timeout=LONGEST_STEP_S,
                    )
                except subprocess.TimeoutExpired:
                    print(f"It had not ended after {LONGEST_STEP_S} s.", file=file)
                    return None

        try:
            if interrupted.is_set() or lab("up", "--no-build", "--hosts", scenario.hosts) != 0:
                return Verdict.COULD_NOT_TELL
            status = lab("run", sys.executable, "-B", scenario.script, *["--control"] * scenario.control)
            for host in HOSTS if status != 0 and not interrupted.is_set() else ():
                lab("ssh", host, "journalctl --no-pager -o short-precise", output=folder / f"{host}.journal")
            return Verdict(status) if status in list(Verdict) else Verdict.COULD_NOT_TELL
        finally:
            lab("down")


def outcome_of(scenario: Scenario, verdict: Verdict) -> str:
    if scenario.is_open and verdict == Verdict.FAILED:
        return "failed as expected"
    if scenario.is_open and verdict == Verdict.PASSED:
        return "passed though listed in open.txt"
    return verdict.name.lower().replace("_", " ")


def print_rates() -> None:
    totals: dict[str, collections.Counter[str]] = {"Baton": collections.Counter(), "plain QEMU": collections.Counter()}
    for tally in RESULTS.glob("*/tally"):
        for mover, migrations, resets in (line.split("\t") for line in tally.read_text().splitlines()):
            totals[mover].update(migrations=int(migrations), resets=int(resets))
    for mover, total in totals.items():
        print(f"Guests that reset by themselves under {mover}: {total['resets']} in {total['migrations']} migrations")


def run_all(scenarios: list[Scenario], jobs: int) -> int:
    """Returns 0 if all went as expected, 3 if the rest were spoiled, and otherwise 1."""
    shutil.rmtree(RESULTS, ignore_errors=True)
    RESULTS.mkdir(parents=True)
    interrupted = threading.Event()

    def report(number: int, scenario: Scenario) -> str:
        began, folder = time.monotonic(), RESULTS / str(number)
        outcome = outcome_of(scenario, run_one(scenario, folder, interrupted))
        print(f"{scenario.script.stem}: {outcome}, in {time.monotonic() - began:.0f} s ({folder}.log)", flush=True)
        return outcome

    with ThreadPoolExecutor(max(jobs, 1)) as pool:
        try:
            outcomes = collections.Counter(pool.map(report, range(len(scenarios)), scenarios))
        except KeyboardInterrupt:
            interrupted.set()
            raise
    print_rates()
    print(", ".join(f"{count} {outcome}" for outcome, count in outcomes.items()))
    unexpected = outcomes.keys() - {"passed", "failed as expected"}
    return 0 if not unexpected else Verdict.SPOILED if unexpected == {"spoiled"} else 1
