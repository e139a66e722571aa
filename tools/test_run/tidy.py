"""Runs clang-tidy on the sources of a finished build. It skips a file that has passed before, in any clone, with the
same text, headers, flags, configuration and version. Given a commit too, it checks only what has changed since."""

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


def compilations(build: Path) -> list[tuple[Path, str, list[Path]]]:
    """The source, the command and the inputs of each. What the default build leaves out has no known inputs."""
    inputs = inputs_by_object(build)
    found = []
    for entry in json.loads((build / "compile_commands.json").read_text()):
        if any(Path(entry["file"]).is_relative_to(folder) for folder in FOLDERS):
            (output,) = re.findall(r" -o (\S+)", entry["command"])
            paths = [Path(os.path.normpath(build / name)) for name in inputs.get(output, [])]
            found.append((Path(entry["file"]), entry["command"].replace(str(ROOT), ""), paths))
    return found


def marks_by_source(compiled: list[tuple[Path, str, list[Path]]]) -> dict[Path, Path]:
    """For each source, the file whose existence says that it has passed. One with no known inputs never has."""
    settings = [*TIDY, subprocess.check_output([TIDY[0], "--version"], text=True), digest(ROOT / ".clang-tidy")]
    facts: dict[Path, list[str]] = {}
    for source, command, inputs in compiled:
        facts.setdefault(source, []).extend([command, *([digest(path) for path in inputs] or [os.urandom(16).hex()])])
    return {source: PASSED / hashlib.sha256(repr(settings + facts[source]).encode()).hexdigest() for source in facts}


def changed_since(commit: str) -> set[Path] | None:
    """None if any file may fail now, or if this copy lacks the commit."""
    listings = [["diff", "--name-only", commit, "--"], ["ls-files", "--others", "--exclude-standard"]]
    runs = [subprocess.run(["git", *each], cwd=ROOT, capture_output=True, text=True) for each in listings]
    changed = {ROOT / name for run in runs for name in run.stdout.splitlines()}
    return None if any(run.returncode for run in runs) or ROOT / ".clang-tidy" in changed else changed


def sources_that_cover(changed: set[Path], includes: dict[Path, set[Path]]) -> set[Path]:
    """Each changed source, and for each changed header that none of those includes, the smallest source that does."""
    chosen = changed & includes.keys()
    for header in sorted(changed - chosen):
        users = {source for source in includes if header in includes[source]}
        if users and not users & chosen:
            chosen.add(min(users, key=lambda source: (len(includes[source]), source)))
    return chosen


def passes(build: Path, source: Path, mark: Path) -> bool:
    if mark.exists():
        return True
    done = subprocess.run([*TIDY, "-p", str(build), str(source)], capture_output=True, text=True)
    if done.returncode == 0:
        mark.touch()
    else:
        print(done.stdout, done.stderr, flush=True)
    return done.returncode == 0


def main(build: Path, since: str | None = None) -> bool:
    PASSED.mkdir(parents=True, exist_ok=True)
    compiled = compilations(build)
    assert compiled, f"{build} has compiled nothing from {ROOT}"
    if since and (changed := changed_since(since)) is not None:
        chosen = sources_that_cover(changed, {source: set(inputs) for source, _, inputs in compiled})
        compiled = [each for each in compiled if each[0] in chosen]
    marks = marks_by_source(compiled)
    print(f"Checking {len(marks)} files", flush=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return all(list(pool.map(functools.partial(passes, build), marks, marks.values())))


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1]).resolve(), *sys.argv[2:]))
