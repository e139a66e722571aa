"""Running commands, and waiting for things."""

import shlex
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, TypeVar

from . import RUN, LabError

Done = subprocess.CompletedProcess[str]
T = TypeVar("T")
U = TypeVar("U")
PATIENCE_S = 300


def run(
    *command: object, check: bool = True, timeout: float | None = PATIENCE_S, stdin: IO[bytes] | None = None
) -> Done:
    """What it printed on either stream is in the result's stdout."""
    words = [str(word) for word in command]
    done = subprocess.run(
        words,
        stdin=stdin or subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        encoding="utf-8",
        errors="replace",
        timeout=timeout,
    )
    if check and done.returncode != 0:
        raise LabError(f"{shlex.join(words)} exited with {done.returncode}:\n{done.stdout[-4000:]}")
    return done


def spawn(name: str, *command: object) -> None:
    """Starts a program that lasts as long as the lab. Its output goes to NAME.log."""
    with open(RUN / f"{name}.log", "a") as log:
        subprocess.run(
            ["setsid", "-f", *map(str, command)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=True
        )


def until(what: str, test: Callable[[], T | None], seconds: float) -> T:
    """Returns the first result of `test` that is true."""
    give_up = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > give_up:
            raise LabError(f"waited {seconds} s in vain until {what}")
        time.sleep(0.5)
    return result


def each(function: Callable[[T], U], items: Iterable[T]) -> list[U]:
    """Calls it on all the items at once."""
    with ThreadPoolExecutor() as pool:
        return list(pool.map(function, items))


def command_line_of(pid: int) -> list[str]:
    """Empty if there is no such process."""
    try:
        return Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
    except OSError:
        return []
