"""What the merge makes of a write whose client died with its machine: the real client, against a scripted guest."""

import asyncio
import itertools
import random
import types

import pytest

from workload.checker.clients import confirmed_writes_kept
from workload.clients import guest
from workload.clients.writers import ShareWriter
from workload.history import History
from workload.split import merge

VM = {"vm": "vm-0", "host": "old-0"}
SLOT, VALUE = 13, 7
REFUSES, CONFIRMS, HANGS = "refuses", "confirms", "hangs"


@pytest.fixture
def violations(tmp_path, monkeypatch):
    """The guest answers each try as told, and then the power goes. Each refusal is a move away and back."""

    def judge(answers, then_read):
        history = History(tmp_path / "events.jsonl")
        history.record("share", share=1, nodes=["old-0"], since_1970=0)
        writer = ShareWriter("vm-0", 1, random.Random(0), history, tmp_path)
        epochs, answers = itertools.count(1, 2), list(answers)

        def run_here():
            writer.on_event({"ev": "run", **VM, "epoch": next(epochs)})

        async def call(*_):
            answer = answers.pop(0)
            if not answers:
                asyncio.current_task().cancel()
            if answer == CONFIRMS:
                return ""
            if answer == HANGS:
                await asyncio.Event().wait()
            if answers:
                history.record("read", **VM, slot=SLOT, value=0, epoch=2)
                run_here()
            raise guest.NotRunning

        monkeypatch.setattr(guest, "call", call)
        run_here()
        with pytest.raises(asyncio.CancelledError):
            asyncio.run(writer.write(SLOT, VALUE))
        history.record("share", share=1, nodes=["old-0"], since_1970=0)
        history.record("read", **VM, slot=SLOT, value=then_read, epoch=next(epochs))
        events = merge.combine([merge.read_share(history.path)], (), 0)
        calls = [event for event in events if event["ev"] in ("write", "read")]
        return list(confirmed_writes_kept(types.SimpleNamespace(calls=calls, at=str, ran_to_its_end=True)))

    return judge


@pytest.mark.parametrize("answers", [[HANGS], [REFUSES, HANGS]], ids=["first try", "after the VM came back"])
@pytest.mark.parametrize("value", [0, VALUE], ids=["lost", "kept"])
def test_a_write_that_the_power_cut_short_may_be_lost_or_kept(violations, answers, value):
    assert not violations(answers, then_read=value)


def test_a_write_that_was_cut_short_excuses_no_other_value(violations):
    assert violations([HANGS], then_read=VALUE + 1)


def test_a_confirmed_write_must_survive_the_power_cut(violations):
    assert violations([CONFIRMS], then_read=0)


def test_a_write_that_was_refused_must_not_appear(violations):
    assert violations([REFUSES], then_read=VALUE)
