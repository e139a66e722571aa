"""Follows the relative links of Markdown documents."""

import re


def anchors(document):
    headings = re.findall(r"^#+ (.+)", document.read_text(), re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(document, link):
    path, _, anchor = link.partition("#")
    target = document.parent / path if path else document
    return target.exists() and (not anchor or anchor in anchors(target))


def dead_links(documents):
    links = [(each, link) for each in documents for link in re.findall(r"\]\((?![a-z]+:)([^)\s]+)\)", each.read_text())]
    assert links
    return [f"{each}: {link}" for each, link in links if not resolves(each, link)]
