"""Runs the commands of the runbook's pages, docs/runbook*.md, as they are written."""

import re

from .cluster import REPOSITORY


def steps(cluster, entry, **names):
    """A function for each block of commands. It runs them, and returns what they print."""
    heading = f"\n## {entry}\n"
    [page] = [text for path in REPOSITORY.glob("docs/runbook*.md") if heading in (text := path.read_text())]
    text = page.split(heading)[1].split("\n## ")[0]

    def step(block):
        commands = [[names.get(word, word) for word in line.split()[1:]] for line in block.splitlines()]
        return lambda: "".join(cluster.run(*command).stdout for command in commands)

    return [step(block) for block in re.findall(r"```sh\n(.*?)```", text, re.S)]
