"""What a script of tests/lab uses to say how it went."""

import enum
import sys
import time
import traceback
from collections.abc import Callable
from typing import NoReturn

from . import RUN
from .commands import Done
from .machines import NUMBERS, has_reset_by_itself

# An incident then leaves its trigger out.
CONTROL = "--control" in sys.argv
BEGAN = time.monotonic()


class Verdict(enum.IntEnum):
    """A script's exit status."""

    PASSED = 0
    FAILED = 1
    COULD_NOT_TELL = 2
    SPOILED = 3


class Spoiled(Exception):
    """The emulator has shown a fault of its own, so the run says nothing about Baton."""


def say(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:4.0f} s ", *words, flush=True)


def gist(done: Done, lines: int = 2) -> str:
    said = [line.strip() for line in done.stdout.splitlines() if line.strip() and not line.startswith("[")]
    return f"exit {done.returncode}: " + " / ".join(said[-lines:])


def tally(mover: str, migrations: int, resets: int) -> None:
    """For the runner, which sets the rate of resets under Baton beside that under plain QEMU."""
    with open(RUN / "tally", "a") as file:
        print(mover, migrations, int(resets), sep="\t", file=file)


def conclude(judge: Callable[[], Verdict], if_it_raises: Verdict) -> NoReturn:
    try:
        verdict = judge()
    except Exception as error:
        traceback.print_exc()
        verdict = Verdict.SPOILED if isinstance(error, Spoiled) else if_it_raises
    for machine in filter(has_reset_by_itself, NUMBERS):
        say(machine, "has reset by itself")
        verdict = Verdict.SPOILED
    sys.exit(verdict)


def check(main: Callable[[], None]) -> NoReturn:
    """Runs a scenario, which fails by raising."""

    def judge() -> Verdict:
        main()
        return Verdict.PASSED

    conclude(judge, Verdict.FAILED)


def finish(main: Callable[[], bool]) -> NoReturn:
    """Runs an incident, which returns whether its bug shows."""

    def judge() -> Verdict:
        shows = main()
        say("the bug shows" if shows else "the bug does not show")
        return Verdict.FAILED if shows else Verdict.PASSED

    conclude(judge, Verdict.COULD_NOT_TELL)
