"""How long a paused controller's hosts took to be served by another."""

import collections
from types import SimpleNamespace

from workload import cells
from workload.checker import control_plane


def served_again_s(moved_at):
    """Controller "a" is paused from 100 s to 110 s, and each of its hosts moves to "b" at one of these times."""
    events = collections.defaultdict(list, usage=[{"node": "controller0", "endpoint": "a"}])
    for host, t in enumerate(moved_at):
        events["attached"] += [{"host": host, "controller": "a", "t": 0}, {"host": host, "controller": "b", "t": t}]
    timeline = SimpleNamespace(
        events=events,
        plan=SimpleNamespace(hollow_processes=[object()], controllers=["controller0"]),
        faults=[SimpleNamespace(kind="pause", hosts=["controller0"], began=100, healed=110)],
    )
    return control_plane.compute(timeline)["served_again_s"]


def test_a_takeover_lasts_while_its_hosts_keep_arriving():
    assert served_again_s([105, 118, 126, 134]) == 34


def test_a_host_that_outlasted_the_pause_and_moved_much_later_is_no_part_of_it():
    assert served_again_s([105, 107, 160]) == 7


def test_the_api_is_back_once_the_last_client_has_the_answer_to_a_new_call():
    readers = [{"client": "reader", "due": [99, 103, 104], "ms": [5, 9000, ms]} for ms in (1000, 3000)]
    timeline = SimpleNamespace(
        events=collections.defaultdict(list, api_calls=readers),
        plan=SimpleNamespace(hollow_processes=[object()], controllers=["controller0"], cells=cells.make(1, 1, 1)),
        faults=[SimpleNamespace(kind="crash", hosts={"controller0"}, began=100, healed=102)],
    )
    assert control_plane.compute(timeline)["api_back_s"] == 5
