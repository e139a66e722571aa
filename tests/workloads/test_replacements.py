"""When a destroyed controller or store member is replaced."""

import asyncio
import collections
from types import SimpleNamespace

import pytest

from workload.faults import replacements


class Node:
    def __init__(self, state):
        self.faults = collections.Counter(destroy=state in ("destroyed", "written_off"))
        self.written_off = state == "written_off"
        self.serving = state == "serving"
        self.started = False

    def start(self):
        self.started = True


@pytest.mark.parametrize(
    "role, states, replaced",
    [
        ("controller", "written_off", [0]),
        ("controller", "written_off serving", []),
        ("controller", "written_off destroyed", [0]),
        ("store", "written_off serving", [0]),
        ("store", "written_off serving serving", []),
        ("store", "written_off serving restarting", [0]),
        ("store", "destroyed serving restarting", []),
        ("store", "written_off written_off serving serving restarting", [0, 1]),
    ],
)
def test_a_node_stays_gone_for_as_long_as_the_others_can_work(monkeypatch, role, states, replaced):
    async def roles(_):
        return [node for node in nodes if node.serving]

    nodes = [Node(state) for state in states.split()]
    monkeypatch.setattr(replacements.store_metrics, "roles", roles)
    asyncio.run(replacements.replace_if_needed(SimpleNamespace(control_plane=lambda _: nodes), role))
    assert [i for i, node in enumerate(nodes) if node.started] == replaced
