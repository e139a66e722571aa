"""The readers of a history, when a process was killed in the middle of an event."""

import pytest

from workload import history


def cut_at(path, size):
    events = history.History(path)
    events.record("first", t=1)
    events.record("attempt", t=2, vm="x" * 5000)
    with open(path, "r+b") as file:
        file.truncate(size)
    events.record("attempt", t=3)


def test_an_event_that_ends_with_a_page_is_left_out(tmp_path):
    cut_at(path := tmp_path / "history", 4096)
    assert [event["t"] for event in history.read(path)] == [1, 3]
    assert [event["t"] for event in history.Tail(path, ["attempt"], offset=21).read()] == [3]


def test_any_other_damage_is_an_error(tmp_path):
    cut_at(path := tmp_path / "history", 4000)
    with pytest.raises(ValueError):
        history.read(path)


def test_events_that_have_yet_to_reach_the_shared_file_are_read_once(tmp_path):
    path = tmp_path / "history"
    history.History(path).record("stop", t=1)
    (tmp_path / "history.late").mkdir()
    (tmp_path / "history.late" / "killed").write_text('   {"t":1,"ev":"stop"}\n{"t":2,"ev":"run"}\n{"t":3,')
    assert [event["ev"] for event in history.read(path)] == ["stop", "run"]
