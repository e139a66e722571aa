"""Checks the Spin models exhaustively, and that each forbidden shortcut makes them fail."""

import dataclasses
import pathlib
import re
import shutil
import subprocess

import pytest

MODELS = pathlib.Path(__file__).parent
MEMORY_LIMIT_MIB = 4096

pytestmark = pytest.mark.skipif(not shutil.which("spin"), reason="spin is not installed; run scripts/install")


@dataclasses.dataclass
class Search:
    """What the verifier printed."""

    output: str

    @property
    def failure(self):
        """The flag whose assertion failed ("violated", "stuck" or "reached"), "cycle", or None."""
        if assertion := re.search(r"assertion violated\W+(\w+)", self.output):
            return assertion.group(1)
        return "cycle" if "non-progress cycle" in self.output.split("(Spin Version")[0] else None

    @property
    def exhaustive_and_clean(self):
        cut_short = re.search(r"Search not completed|max search depth too small|MEMLIM", self.output)
        return "errors: 0" in self.output and not cut_short


@pytest.fixture
def search(tmp_path):
    """Builds and runs a verifier. No step is marked as progress, so any cycle at all is reported."""

    def run(model, *defines, cycles=True):
        def call(*command):
            return subprocess.run(command, cwd=tmp_path, check=True, capture_output=True, text=True).stdout

        call("spin", *(f"-D{define}" for define in defines), "-a", MODELS / f"{model}.pml")
        mode = "-DNP" if cycles else "-DSAFETY"
        call("gcc", "-O1", "-w", mode, "-DCOLLAPSE", f"-DMEMLIM={MEMORY_LIMIT_MIB}", "-o", "pan", "pan.c")
        return Search(call("./pan", "-n", "-w24", *(["-l"] if cycles else [])))

    return run


@pytest.mark.parametrize("attempts, faults, cycles", [(2, 1, True), (2, 2, False), (1, 3, False)])
def test_handover_keeps_one_copy_and_always_settles(search, attempts, faults, cycles):
    result = search("handover", f"ATTEMPTS={attempts}", f"FAULTS={faults}", cycles=cycles)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "shortcut", ["RESUME_ON_TIMEOUT", "TRUST_THE_OWNER", "CONTROLLER_CLOSES", "ATTEMPT_SURVIVES_RESTART"]
)
def test_each_forbidden_shortcut_runs_two_copies(search, shortcut):
    result = search("handover", shortcut, "ONLY_COUNT_COPIES", "ATTEMPTS=1", cycles=False)
    assert result.failure == "violated", result.output


def test_handover_is_stuck_if_nobody_fences_a_destroyed_host(search):
    result = search("handover", "NEVER_FENCE", "ATTEMPTS=1", cycles=False)
    assert result.failure == "stuck", result.output


def test_the_handover_model_can_move_a_vm_there_and_back(search):
    result = search("handover", "WITNESS", "FAULTS=0", cycles=False)
    assert result.failure == "reached", result.output


@pytest.mark.parametrize("peers", [[], ["LEGACY_SOURCE"], ["LEGACY_DESTINATION"]], ids=str)
def test_the_gate_opens_only_on_loaded_state_and_opens_in_the_end(search, peers):
    result = search("gate", *peers)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "mistake",
    [
        ["ACCEPT_STALE_ANSWERS"],
        ["ACCEPT_EARLIER_ATTEMPTS"],
        ["ANSWER_ON_ARRIVAL"],
        ["SKIP_SECOND_CHECK"],
        ["LEGACY_DESTINATION", "SKIP_SECOND_CHECK"],
        ["LEGACY_DESTINATION", "KEEP_VOIDED_ACK"],
        ["LEGACY_SOURCE", "TRUST_LEGACY_SOURCE"],
        ["LEGACY_SOURCE", "LEGACY_DESTINATION"],
    ],
    ids="+".join,
)
def test_each_mistake_at_the_gate_switches_over_too_soon(search, mistake):
    result = search("gate", *mistake, cycles=False)
    assert result.failure == "violated", result.output


def test_the_gate_model_ignores_answers_and_undoes_pauses(search):
    result = search("gate", "WITNESS", cycles=False)
    assert result.failure == "reached", result.output


def test_a_resumed_transfer_ends_with_the_newest_state_and_its_answer(search):
    result = search("resume", cycles=False)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "switch, failure",
    [
        ("OLD_LINK_LANDS", "violated"),
        ("OBEY_STALE_RESUME", "violated"),
        ("RESEND_NOTHING", "violated"),
        ("RESEND_EVERYTHING", "violated"),
        ("FORGET_REQUEST", "stuck"),
        ("WITNESS", "reached"),
    ],
)
def test_each_mistake_in_resuming_is_caught_and_the_rare_steps_are_taken(search, switch, failure):
    result = search("resume", switch, cycles=False)
    assert result.failure == failure, result.output
