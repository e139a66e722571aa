"""Prints `passed`, `failed` or `skipped`, and the name, for each test in a JUnit report, and the first line of each
failure's reason. For scripts/test."""

import sys
from xml.etree import ElementTree


def verdict(case):
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    return "passed" if case.find("skipped") is None else "skipped"


def reason(case: ElementTree.Element) -> str:
    message = next((each.get("message") for each in case if each.tag in ("failure", "error")), None)
    stolen = "".join(f" [{each.get('value')}]" for each in case.iterfind("properties/property[@name='stolen']"))
    return f": {message.splitlines()[0]:.500}{stolen}" if message else ""


if __name__ == "__main__":
    for case in ElementTree.parse(sys.argv[1]).iter("testcase"):
        print(verdict(case), case.get("name") + reason(case))
