"""Prints `passed`, `failed` or `skipped`, and the name, for each test in a JUnit report. For scripts/test."""

import sys
from xml.etree import ElementTree


def verdict(case):
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    return "passed" if case.find("skipped") is None else "skipped"


if __name__ == "__main__":
    for case in ElementTree.parse(sys.argv[1]).iter("testcase"):
        print(verdict(case), case.get("name"))
