"""What the documents point to is there."""

import re

from support.links import dead_links
from workload import REPOSITORY

FOLDERS = ("docs", "journal", "simulation", "src", "tests", "tools", "workloads")
DOCUMENTS = ("*.md", *(f"{folder}/**/*.md" for folder in FOLDERS))


def test_every_relative_link_resolves():
    assert not dead_links(document for pattern in DOCUMENTS for document in REPOSITORY.glob(pattern))


def test_every_source_file_that_the_architecture_names_exists():
    names = re.findall(r"`([\w/]+\.(?:cc|h))`", (REPOSITORY / "docs/architecture.md").read_text())
    assert names
    assert not [
        name for name in names if not any((REPOSITORY / "src").rglob(name)) and not (REPOSITORY / name).exists()
    ]
