"""docs/known-issues.md names each test that is expected to fail, and no other."""

import ast
import re

from workload import REPOSITORY

TESTS = REPOSITORY / "tests"
NAMED = set(re.findall(r"`([^`]+)`", (REPOSITORY / "docs/known-issues.md").read_text()))


def test_each_open_script_and_no_fixed_one():
    still_open = set(re.findall(r"^[\w-]+", (TESTS / "reproductions/open.txt").read_text(), re.M))
    assert NAMED & {script.stem for script in TESTS.glob("reproductions/*/*-*.py")} == still_open


def test_each_expected_failure_in_cpp_and_no_fixed_one():
    cases = re.compile(r"^TEST(?:_F|_P)?\((\w+),\s*(\w+)\)(.*?)^}", re.M | re.S)
    found = (case for path in TESTS.rglob("*.cc") for case in cases.findall(path.read_text()))
    failing = {f"{suite}.{name}" for suite, name, body in found if "EXPECT_NONFATAL_FAILURE" in body}
    # A long name is cut short.
    beginnings = tuple(name.removesuffix("…") for name in NAMED if re.fullmatch(r"[A-Z]\w+\.[A-Z]\w+…?", name))
    assert failing
    assert not {name for name in failing if not name.startswith(beginnings)}
    assert not {each for each in beginnings if not any(name.startswith(each) for name in failing)}


def expected_failures_in_python():
    """The file, the name and the mark of each."""
    for path in TESTS.rglob("test_*.py"):
        for function in ast.parse(path.read_text()).body:
            for mark in map(ast.unparse, getattr(function, "decorator_list", [])):
                if mark.startswith(("pytest.mark.xfail", "open_bug")):
                    yield path.name, function.name, mark


def test_each_expected_failure_in_python_and_no_fixed_one():
    failing = [{file, name} for file, name, _ in expected_failures_in_python()]
    assert failing
    assert not [names for names in failing if not names & NAMED]
    assert {name for name in NAMED if name.startswith("test_")} <= set().union(*failing)


def test_an_expected_failure_names_its_exception():
    assert not [name for _, name, mark in expected_failures_in_python() if "xfail" in mark and "raises=" not in mark]
