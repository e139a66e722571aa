"""Runs clang-tidy on the sources of a finished build. It skips a file that has passed before, in any clone, with the
same text, headers, flags, configuration and version."""

import functools
import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = [ROOT / name for name in ("src", "simulation", "tests", "tools")]
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "baton-tidy"
TIDY = ["clang-tidy-16", "--quiet", "--extra-arg=-w", "--extra-arg=-fno-caret-diagnostics"]


@functools.cache
def digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def inputs_by_object(build: Path) -> dict[str, list[str]]:
    """The files that the compiler read for each object."""
    blocks = subprocess.check_output(["ninja", "-t", "deps"], cwd=build, text=True).strip().split("\n\n")
    return {block.split(":")[0]: [line.strip() for line in block.splitlines()[1:]] for block in blocks}


def marks_by_source(build: Path) -> dict[str, Path]:
    """For each source, the file whose existence says that it has passed."""
    settings = [*TIDY, subprocess.check_output([TIDY[0], "--version"], text=True), digest(ROOT / ".clang-tidy")]
    inputs = inputs_by_object(build)
    facts: dict[str, list[str]] = {}
    for entry in json.loads((build / "compile_commands.json").read_text()):
        if any(Path(entry["file"]).is_relative_to(folder) for folder in FOLDERS):
            (output,) = re.findall(r" -o (\S+)", entry["command"])
            # What the default build leaves out has no known headers, and so is checked every time.
            digests = [digest(build / name) for name in inputs.get(output, [])] or [os.urandom(16).hex()]
            facts.setdefault(entry["file"], []).extend([entry["command"].replace(str(ROOT), ""), *digests])
    return {source: PASSED / hashlib.sha256(repr(settings + facts[source]).encode()).hexdigest() for source in facts}


def passes(build: Path, source: str, mark: Path) -> bool:
    if mark.exists():
        return True
    done = subprocess.run([*TIDY, "-p", str(build), source], capture_output=True, text=True)
    if done.returncode == 0:
        mark.touch()
    else:
        print(done.stdout, done.stderr, flush=True)
    return done.returncode == 0


def main(build: Path) -> bool:
    PASSED.mkdir(parents=True, exist_ok=True)
    marks = marks_by_source(build)
    assert marks, f"{build} has compiled nothing from {ROOT}"
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return all(list(pool.map(functools.partial(passes, build), marks, marks.values())))


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1]).resolve()))
