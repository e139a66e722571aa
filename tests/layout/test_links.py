"""What the documents point to is there."""

import re

from workload import REPOSITORY

DOCUMENTS = [REPOSITORY / "README.md", *REPOSITORY.glob("docs/**/*.md"), *REPOSITORY.glob("journal/*.md")]


def anchors(document):
    headings = re.findall(r"^#+ (.+)", document.read_text(), re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(document, link):
    path, _, anchor = link.partition("#")
    target = document.parent / path if path else document
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_relative_link_resolves():
    links = [(each, link) for each in DOCUMENTS for link in re.findall(r"\]\((?![a-z]+:)([^)\s]+)\)", each.read_text())]
    assert links
    assert not [f"{each.relative_to(REPOSITORY)}: {link}" for each, link in links if not resolves(each, link)]


def test_every_source_file_that_the_architecture_names_exists():
    names = re.findall(r"`([\w/]+\.(?:cc|h))`", (REPOSITORY / "docs/architecture.md").read_text())
    assert names
    assert not [
        name for name in names if not any((REPOSITORY / "src").rglob(name)) and not (REPOSITORY / name).exists()
    ]


def test_the_readme_names_each_open_bug_and_no_fixed_one():
    reproductions = REPOSITORY / "tests/reproductions"
    still_open = set(re.findall(r"^[\w-]+", (reproductions / "open.txt").read_text(), re.M))
    known_issues = (REPOSITORY / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    scripts = {script.stem for script in reproductions.glob("*/*-*.py")}
    assert set(re.findall(r"`([\w-]+)`", known_issues)) & scripts == still_open
