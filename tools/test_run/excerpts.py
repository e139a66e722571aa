"""Prints the few lines that say why tests failed, from a JUnit report or from one command's log. For scripts/test."""

import itertools
import re
import sys
from pathlib import Path
from xml.etree import ElementTree

MOST_TESTS = 3
MOST_LINES = 24
MOST_FRAMES = 4
WIDTH = 160
# How a complaint begins, the most telling first.
COMPLAINTS = (
    r"(ERROR|WARNING): (\w+Sanitizer|libFuzzer)|: runtime error: ",
    r": check failed: ",
    r"^E?\s+violation ",  # The workload runner.
    r":\d+: (Failure$|error: )|^E  ",  # GoogleTest, a compiler, pytest.
)
FRAME = re.compile(r"\s*#(\d+) (?:0x\w+ )?(?:in )?(.*)")


def _shortened(lines):
    """Without blank lines or the depths of stacks. A long line keeps both ends, since a frame's file comes last."""
    for line in filter(str.strip, lines):
        if frame := FRAME.match(line):
            if int(frame[1]) >= MOST_FRAMES:
                continue
            line = f"  #{frame[1]} {frame[2]}"
        yield line if len(line) <= WIDTH else f"{line[:WIDTH // 2]}...{line[-WIDTH // 2:]}"


def excerpt(output):
    """From the most telling complaint on, or else the end."""
    lines = output.splitlines()
    for complaint, (number, line) in itertools.product(COMPLAINTS, enumerate(lines)):
        if re.search(complaint, line):
            return list(_shortened(lines[number:]))[:MOST_LINES]
    return list(_shortened(lines))[-MOST_LINES:]


def failures(path):
    """The name and the output of each."""
    if path.suffix != ".xml":
        yield path.stem, path.read_text(errors="replace")
        return
    for case in ElementTree.parse(path).iter("testcase"):
        if problems := [*case.iter("failure"), *case.iter("error")]:
            parts = [*problems, *case.iter("system-out"), *case.iter("system-err")]
            yield f"{path.stem}: {case.get('name')}", "\n".join(part.text or "" for part in parts)


if __name__ == "__main__":
    for name, output in list(failures(Path(sys.argv[1])))[:MOST_TESTS]:
        print(f"-- {name}", *excerpt(output), sep="\n")
