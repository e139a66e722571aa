"""Builds a program with a deliberate bug. It compiles only the edited files, and links them in ahead of the
libraries that hold the originals, so a mutant costs a few seconds and the source tree is never touched."""

import json
import re
import shlex
import shutil
import subprocess
import tomllib
from pathlib import Path

from support.cluster import PROGRAMS, REPOSITORY

BUILD = PROGRAMS.resolve().parent
MUTANTS = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())


def edited_sources(mutant):
    """The new text of each file that the mutant edits."""
    sources = {}
    for edit in mutant["edits"]:
        path = REPOSITORY / edit["file"]
        text = sources.get(path) or path.read_text()
        found = text.count(edit["find"])
        assert found == 1, f"{edit['file']} holds this {found} times; bring mutants.toml up to date:\n{edit['find']}"
        sources[path] = text.replace(edit["find"], edit["replace"])
    return sources


def _run(command):
    done = subprocess.run(command, cwd=BUILD, capture_output=True, text=True)
    assert done.returncode == 0, f"{shlex.join(map(str, command))} failed:\n{done.stdout}{done.stderr}"
    return done.stdout


def _compile(path, text, directory):
    """Returns the original's object file and the mutant's."""
    entries = json.loads((BUILD / "compile_commands.json").read_text())
    command = shlex.split(next(entry["command"] for entry in entries if entry["file"] == str(path)))
    source = directory / path.name
    source.write_text(text)
    original = command[command.index("-o") + 1]
    mutated = f"{source}.o"
    _run([{original: mutated, str(path): str(source)}.get(word, word) for word in command] + ["-w"])
    return original, mutated


def _library_of(object_file):
    return re.sub(r"CMakeFiles/(.*)\.dir/.*", r"lib\1.a", object_file)


def _link(program, objects, output):
    line = _run(["ninja", "-t", "commands", "-s", f"bin/{program}"])
    command = shlex.split(next(part for part in line.split("&&") if " -o " in part))
    at = command.index("-o")
    used = [mutated for original, mutated in objects.items() if original in command or _library_of(original) in command]
    assert used, f"{program} holds none of the edited files"
    command[at : at + 2] = [*used, "-o", output]
    _run([word for word in command if word not in objects])


def build_mutant(mutant, directory):
    """Returns a folder like build/bin, in which the mutant's programs have the bug."""
    objects = dict(_compile(path, text, directory) for path, text in edited_sources(mutant).items())
    programs = directory / "bin"
    programs.mkdir()
    # Copies and not links, since a program looks for the others beside its real self.
    for program in PROGRAMS.glob("baton*"):
        if program.name in mutant["programs"]:
            _link(program.name, objects, programs / program.name)
        else:
            shutil.copy(program, programs)
    return programs
