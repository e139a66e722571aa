"""The recorder's rules make each exemption for its own case, and for no lie that comes close to it."""

import re

import pytest
from recorder.doctor import LIES
from recorder.exemptions import STORIES
from recorder.record import Record
from recorder.rules.common import RULES, rules_for
from recorder.site import HOSTS
from recorder.verdict import PROMISES, judge, records
from workload import REPOSITORY


def idle_cluster(**cell):
    """The least that a record holds."""
    final = dict.fromkeys(["vms", "migrations", "drains", "rollouts", "entries", "events"], ())
    final["hosts"] = [{"name": host, "rack": "rack-0"} for host in HOSTS]
    events = [{"ev": "begin", "wall": 0}, {"ev": "settled", "left": [], "vms": []}, {"ev": "last_look"}]
    events += [{"ev": "listing", "kind": kind, "reverse": False, "items": list(items)} for kind, items in final.items()]
    events += [{"ev": "end", "wall": 0}]
    return [{**event, **cell, "t0": 2000 + i, "t1": 2000 + i} for i, event in enumerate(events)]


def idle_zone():
    cells = ["cell-0", "cell-1"]
    return [{"ev": "begin", "t0": 2000, "t1": 2000, "cells": cells}] + [e for c in cells for e in idle_cluster(cell=c)]


def violations(title, true):
    rule, tell = STORIES[title]
    events = idle_cluster() if rule in rules_for(Record(idle_cluster())) else idle_zone()
    tell(events, true)
    return judge(records(events), rule)["broken"]


@pytest.mark.parametrize("title", STORIES)
def test_a_story_breaks_its_rule_only_when_it_is_told_falsely(title):
    assert violations(title, true=False)
    assert not violations(title, true=True)


def test_every_rule_has_a_lie():
    assert set(LIES) == set(RULES)


def test_rules_cite_only_promises_that_are_listed():
    listed = re.findall(r"^- P(\d+) ", (REPOSITORY / "tools/promise_check/promises.md").read_text(), re.MULTILINE)
    assert sorted(map(int, listed)) == PROMISES
    assert {number for _, promises in RULES.values() for number in promises} <= set(PROMISES)
