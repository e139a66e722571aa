"""What the runner takes from the programs' logs."""

import json
from types import SimpleNamespace

from workload import history
from workload.observers.logs import Logs


class Node:
    name = "controller0"

    def __init__(self, log):
        self.log = log

    def write(self, text):
        with open(self.log, "a") as file:
            file.write(text)


def line(level, message, **fields):
    entry = {"time": "now", "level": level, "program": "baton-controller", "message": message, **fields}
    return json.dumps(entry, separators=(",", ":")) + "\n"


def test_each_new_error_and_unreachable_host_is_recorded_once_and_only_when_its_line_is_whole(tmp_path):
    node = Node(tmp_path / "log")
    node.write(line("error", "before the run"))
    logs = Logs(SimpleNamespace(nodes={node.name: node}), history.History(tmp_path / "history"))
    error = line("error", "damaged")
    unreachable = line("info", "host_unreachable", subject="h-1")
    for text in (line("warning", "slow", error="refused"), "etcd's own words\n", error[:40], error[40:], unreachable):
        node.write(text)
        logs.catch_up()
    found = [(each["ev"], each.get("message") or each["host"]) for each in history.read(tmp_path / "history")]
    assert found == [("logged_error", "damaged"), ("called_unreachable", "h-1")]
