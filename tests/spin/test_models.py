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
        """The flag whose assertion failed (such as "violated", "stuck" or "reached"), "cycle", or None."""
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
    "shortcut",
    ["RESUME_ON_TIMEOUT", "TRUST_THE_OWNER", "CONTROLLER_CLOSES", "ATTEMPT_SURVIVES_RESTART", "NEW_AGENT_GRANTS"],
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


def test_a_repeated_chunk_lands_once(search):
    result = search("repeats", cycles=False)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "switch, failure",
    [
        ("COUNT_EVERY_COPY", "counted_twice"),
        ("CHECK_ONLY_AT_THE_HEADER", "overwrote"),
        ("WRITE_OUTSIDE_THE_LOCK", "overwrote"),
        ("WRITE_OUTSIDE_THE_LOCK ONLY_WATCH_VERIFYING NO_REVOKE", "landed_late"),
        ("FORGET_AT_EACH_ROUND", "overwrote"),
        ("ROUND_BEGINS_EARLY", "overwrote"),
        ("FIRST_TO_BEGIN_WINS", "stuck"),
        ("NEVER_REPEAT", "stuck"),
        ("WITNESS", "reached"),
    ],
)
def test_each_mistake_in_repeating_is_caught(search, switch, failure):
    result = search("repeats", *switch.split(), cycles=False)
    assert result.failure == failure, result.output


# One search with all of these at once would not finish. Each mistake is tried within bounds that the rule passes.
GENERATION_BOUNDS = {
    "one of each": "",
    "a newcomer": "KNOWN=2",
    "two moves": "ATTEMPTS=2 WRITES=0",
    "swapped back": "SWAPS=2 FENCES=0",
    "two backups": "BACKUPS=2 SWAPS=2 CRASHES=0 FENCES=0",
    "a liar": "LIAR OVERRULES=1",
    "a liar, swapped back": "LIAR SWAPS=2 CRASHES=0 FENCES=0",
    "a host away": "PROGRESS KNOWN=2 WRITES=0",
    "a host away, and a restart": "PROGRESS RESTARTS=1 ATTEMPTS=0 WRITES=0",
}


@pytest.mark.parametrize("bounds", GENERATION_BOUNDS)
def test_lost_records_neither_double_nor_destroy_nor_strand_a_vm(search, bounds):
    defines = GENERATION_BOUNDS[bounds].split()
    result = search("generations", *defines, cycles="PROGRESS" in defines)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "mistake, bounds, failure",
    [
        ("NO_MAJORITY", "one of each", "ran_twice"),
        ("RESUME_WITHOUT_MAJORITY", "two moves", "ran_twice"),
        ("HALF_IS_ENOUGH", "a newcomer", "ran_twice"),
        ("NEWCOMERS_VOTE", "a newcomer", "ran_twice"),
        ("ATTENDANCE_OUTLIVES_TIMELINE", "one of each", "ran_twice"),
        ("POSITION_ONLY_IN_MEMORY", "a newcomer", "ran_twice"),
        ("WAIT_FOR_ALL", "a host away, and a restart", "stuck"),
        ("BELIEVE_UNSIGNED", "a liar", "false_alarm"),
        ("BELIEVE_EARLIER_GENERATIONS", "a liar", "false_alarm"),
        ("LIST_OMITS_LOST_GENERATION", "a liar, swapped back", "false_alarm"),
        ("NO_RENOUNCING", "one of each", "ran_twice"),
        ("FORGET_ONLY_IF_POSITION_LOST", "one of each", "ran_twice"),
        ("DESTINATION_KEEPS_COPY", "one of each", "ran_twice"),
        ("START_OUTLIVES_GENERATION", "one of each", "ran_twice"),
        ("WRITE_OMITS_STAMP", "two moves", "ran_twice"),
        ("OLD_RECORD_RECOVERS", "one of each", "ran_twice"),
        ("OLD_RECORD_TAKES_APPENDS", "one of each", "wrong_copy"),
        ("ADOPT_GIVEN_UP", "one of each", "ran_twice"),
        ("ADOPT_WITHOUT_JOURNAL", "one of each", "wrong_copy"),
        ("OVERWRITE_OLD_JOURNAL", "a liar", "lost_write"),
        ("JOURNAL_KEY_IS_GENERATION", "a liar", "lost_write"),
        ("ATTEMPT_NUMBERS_GO_BACK", "a host away", "stuck"),
        ("EPOCHS_ACROSS_GENERATIONS", "a liar", "ended_newest"),
        ("ADOPTED_OMITS_HOST", "a liar", "ended_newest"),
        ("STAMP_IS_GENERATION", "a liar", "ran_twice"),
        ("ANY_HOST_MAY_WRITE", "a liar", "ended_newest"),
        ("WORD_OUTLIVES_TIMELINE", "two backups", "ran_twice"),
        # These drop an assumption, and so show what the rule gives up.
        ("FEW_WITNESSES", "one of each", "ran_twice"),
        ("WITNESSES_FENCED_FIRST", "a newcomer", "ran_twice"),
        ("WORD_COVERS_ONLY_RUNNING_COPIES", "one of each", "ran_twice"),
        ("COUNT_FAKES", "a liar", "ran_twice"),
    ],
)
def test_each_weakening_of_the_rule_for_lost_records_is_caught(search, mistake, bounds, failure):
    result = search("generations", mistake, *GENERATION_BOUNDS[bounds].split(), cycles=False)
    assert result.failure == failure, result.output


@pytest.mark.parametrize(
    "steps, bounds",
    [
        ("NOTICED+ACTED_LATE+RECOVERED_ADOPTED", "one of each"),
        ("RESUMED_ADOPTED+MOVED_ADOPTED", "two moves"),
        ("MAJORITY+RECOVERED_BY_OPERATOR", "a host away, and a restart"),
        ("REPLAYED+OVERRULED_LIAR", "a liar"),
    ],
)
def test_the_model_of_lost_records_takes_its_rare_steps(search, steps, bounds):
    result = search("generations", f"WITNESS={steps}", *GENERATION_BOUNDS[bounds].split(), cycles=False)
    assert result.failure == "reached", result.output


QUORUM_BOUNDS = {
    "a pair": "HOSTS=2",
    "a pair, with migrations": "HOSTS=2 WITNESSED_MIGRATIONS",
    "a pair that a third joins": "HOSTS=3 KNOWN=2 FENCES=1 WIPES=0 WITNESSED_MIGRATIONS",
    "a pair that a third joins, with lost disks": "HOSTS=3 KNOWN=2 FENCES=1 CHOICES=0 WITNESSED_MIGRATIONS",
    "three, with lost disks": "HOSTS=3 FENCES=2 CHOICES=0",
    "three, with new voters": "HOSTS=3 FENCES=2 WIPES=0",
    "three, with removed hosts wiped": "HOSTS=3 FENCES=2 CHOICES=0 REMOVALS REMOVED_ARE_WIPED",
    "three, and a restart": "HOSTS=3 FENCES=1 CHOICES=0 RESTARTS=1",
    "four, with lost disks": "HOSTS=4 FENCES=1 CHOICES=0",
    "four, with migrations": "HOSTS=4 FENCES=1 WIPES=0 CHOICES=0 WITNESSED_MIGRATIONS",
    "four, with late removals": "HOSTS=4 WIPES=0 CHOICES=0 REMOVALS_AFTER_ROLLBACK",
    "a pair, with retirements": "HOSTS=2 RETIREMENTS=1",
    "three, with retirements": "HOSTS=3 FENCES=1 WIPES=0 RETIREMENTS=2",
    "four, with retirements": "HOSTS=4 FENCES=1 WIPES=0 CHOICES=0 RETIREMENTS=2",
    "two join": "HOSTS=3 KNOWN=1 FENCES=1",
    "four, split two and two": "HOSTS=4 WIPES=0 CHOICES=0",
    "four, with new voters": "HOSTS=4 FENCES=1 WIPES=0",
}


@pytest.mark.parametrize("bounds", QUORUM_BOUNDS)
def test_the_quorum_notices_a_rollback_before_a_vm_runs_twice(search, bounds):
    result = search("quorum", *QUORUM_BOUNDS[bounds].split(), cycles=False)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "mistake, bounds, failure",
    [
        ("HALF_IS_ENOUGH", "four, split two and two", "ran_twice"),
        ("FENCE_TAKES_VOTE", "three, with lost disks", "ran_twice"),
        ("START_BEFORE_WITNESSED", "three, with lost disks", "ran_twice"),
        ("NO_SYNC", "three, with lost disks", "ran_twice"),
        ("BLANK_HOSTS_VOTE", "three, with lost disks", "ran_twice"),
        ("ANY_POSITION_COUNTS", "three, with lost disks", "ran_twice"),
        ("ANY_OWNER_RESTARTS", "three, with lost disks", "ran_twice"),
        ("VOTERS_CHANGE_AT_ONCE", "three, with new voters", "ran_twice"),
        ("NEXT_VOTERS_NEED_NOT_ATTEND", "three, with new voters", "ran_twice"),
        ("RETIRED_NEED_NOT_ATTEND", "four, with late removals", "ran_twice"),
        ("ANY_VOTER_RETIRES", "four, with retirements", "ran_twice"),
        ("MIGRATIONS", "four, with lost disks", "ran_twice"),
        ("MIGRATIONS BLANK_OWNER_WAITS", "four, with lost disks", "ran_twice"),
        ("WITNESS", "three, with new voters", "reached"),
        # These drop an assumption, and so show what the rule gives up.
        ("COUNT_UNKNOWN_HOSTS", "two join", "ran_twice"),
        ("REMOVALS", "three, with lost disks", "ran_twice"),
    ],
)
def test_each_weakening_of_the_quorum_is_caught(search, mistake, bounds, failure):
    result = search("quorum", *mistake.split(), *QUORUM_BOUNDS[bounds].split(), cycles=False)
    assert result.failure == failure, result.output


CLAIM_BOUNDS = {
    "two faults": "",
    "three faults": "FAULTS=3",
    "three hosts": "HOSTS=3",
    "three more copies": "COPIES=3",
    "stale reads": "STALE_READS",
    "a failed mount": "MOUNT_FAILS",
    "hidden processes": "SWAPS=2 ROLLBACKS=0",
    "an operator adopts any paused copy": "RESUMES_UNNAMED ONLY_COUNT_COPIES",
    "processes that look alike": "SWAPS=2 EPOCHS_REPEAT ONLY_COUNT_COPIES",
}


@pytest.mark.parametrize("bounds", CLAIM_BOUNDS)
def test_claims_keep_one_copy_running_whatever_the_records_say(search, bounds):
    result = search("claims", *CLAIM_BOUNDS[bounds].split(), cycles=bounds == "two faults")
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "mistake, bounds, failure",
    [
        ("START_WITHOUT_PROOF ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("TRUSTS_RECORDED_REFUSAL ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("PAUSE_BEFORE_SHARING ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("RESUMES_BEFORE_CLAIMING ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("ADOPTIONS_UNLISTED ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("FENCE_COVERS_LATER_RUNS ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("ANY_LIST_PROVES ONLY_COUNT_COPIES", "stale reads", "ran_twice"),
        ("EMPTY_HOST_PROVES ONLY_COUNT_COPIES", "hidden processes", "ran_twice"),
        ("NEW_RUN_CLOSES_ALL ONLY_COUNT_COPIES", "hidden processes", "ran_twice"),
        ("LIKENESS_IS_ENOUGH", "processes that look alike", "ran_twice"),
        ("RESUMES_UNNAMED", "two faults", "lost_write"),
        ("CONFIRMS_BEFORE_CLAIMING", "two faults", "lost_write"),
        ("NO_REPORTED_ENDS", "a failed mount", "stuck"),
        ("NO_END_FILES", "two faults", "stuck"),
        ("SHARED_CLAIM_LINGERS", "two faults", "stuck"),
        ("LISTS_ONCE", "hidden processes", "stuck"),
        ("LISTS_ONCE", "three faults", "stuck"),
        ("WITNESS=ORPHAN_LANDED+MOVED+DROPPED_STALE", "two faults", "witnessed"),
        ("WITNESS=FENCE_WRITTEN+RESUMED+RECOGNIZED", "two faults", "witnessed"),
        # These drop an assumption, and so show what the rule gives up.
        ("NEVER_FENCE", "two faults", "stuck"),
        ("FALSE_FENCE ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("CREATES_TWICE ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("STORAGE_GOES_BACK ONLY_COUNT_COPIES", "two faults", "ran_twice"),
        ("ADOPTED_LACKS_NEW_LOCK ONLY_COUNT_COPIES", "hidden processes", "ran_twice"),
    ],
)
def test_each_weakening_of_claims_is_caught_and_the_rare_steps_are_taken(search, mistake, bounds, failure):
    result = search("claims", *mistake.split(), *CLAIM_BOUNDS[bounds].split(), cycles=False)
    assert result.failure == failure, result.output


@pytest.mark.parametrize("bounds", ["", "OLD_HOST SEAL_BY=2 LAST=9"], ids=["two hosts", "a host of 0.3.0"])
def test_a_late_host_takes_nothing_from_the_deletion_of_old_claims(search, bounds):
    result = search("floor", *bounds.split(), cycles=False)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "mistake, failure",
    [
        ("WITNESS", "witnessed"),
        ("LINK_IGNORES_FLOOR", "forked"),
        ("FLOOR_BEFORE_LINK", "forked"),
        ("CHECKS_THE_CLAIM_BEFORE", "forked"),
        ("CACHED_FLOOR", "misled"),
        ("SEARCH_IGNORES_FLOOR", "misled"),
        ("DELETES_BEFORE_RAISING", "misled"),
        ("NO_GAP OLD_HOST", "forked"),
        ("DELETES_WITHOUT_A_SEAL OLD_HOST", "forked"),
    ],
)
def test_each_weakening_of_the_floor_is_caught(search, mistake, failure):
    result = search("floor", *mistake.split(), cycles=False)
    assert result.failure == failure, result.output


def test_a_real_guests_source_resumes_if_and_only_if_its_destination_is_known_never_to_have_run(search):
    result = search("real_guest")
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "mistake, failure",
    [
        ("RUNS_BEFORE_CLAIMING ONLY_COUNT_COPIES", "ran_twice"),
        ("DEATH_MEANS_NEVER_RAN", "ran_twice"),
        ("ONLY_A_REFUSAL_PROVES", "lost_memory"),
        ("KILLS_BEFORE_WRITING", "lost_memory"),
        ("ENDS_UNREAD", "lost_memory"),
    ],
)
def test_each_weakening_of_a_real_guests_handover_is_caught(search, mistake, failure):
    result = search("real_guest", *mistake.split(), cycles=False)
    assert result.failure == failure, result.output


def test_a_real_guests_source_may_take_the_next_claim_at_any_time(search):
    result = search("take_back")
    assert result.exhaustive_and_clean, result.output


# The last four say why a destination opens its disks only after its claim: see journal/taking-the-claim-back.md.
@pytest.mark.parametrize(
    "change, failure",
    [
        ("RESUMES_ON_A_TIMEOUT", "ran_twice"),
        ("WAITS_FOR_THE_DESTINATION", "stuck"),
        ("NEVER_YIELDS", "stuck"),
        ("NO_WINDOW", "lost_memory"),
        ("OPENS_DISKS_FIRST ONLY_COUNT_WAITS", "held_up"),
        ("OPENS_DISKS_FIRST ONLY_COUNT_WRITES", "wrote_twice"),
        ("OPENS_DISKS_FIRST ONLY_COUNT_WAITS ONLY_COUNT_WRITES NO_WINDOW", "lost_memory"),
    ],
)
def test_each_change_to_taking_the_claim_back_is_caught(search, change, failure):
    result = search("take_back", *change.split(), cycles=False)
    assert result.failure == failure, result.output


# The second shows that no VM runs twice even if a device is slower than Baton takes it to be.
@pytest.mark.parametrize("defines", ["", "INTENT_EXPIRES_EARLY ONLY_COUNT_COPIES"])
def test_power_fencing_survives_late_cuts_silent_devices_and_dying_planners(search, defines):
    result = search("power", *defines.split(), cycles=False)
    assert result.exhaustive_and_clean, result.output


@pytest.mark.parametrize(
    "mistake, failure",
    [
        ("SILENCE_MEANS_OFF", "ran_twice"),
        ("NO_READING_BACK ONLY_COUNT_COPIES", "ran_twice"),
        ("FENCE_ANY_RUN", "ran_twice"),
        ("CUT_BEFORE_INTENT", "cut_a_returned_host"),
        ("INTENT_KEEPS_NOBODY_OUT", "cut_a_returned_host"),
        ("INTENT_EXPIRES_EARLY", "cut_a_returned_host"),
        ("ANY_FENCE_ENDS_THE_INTENT", "cut_a_returned_host"),
        ("ONLY_ITS_AUTHOR_SETTLES_AN_INTENT", "stuck"),
        ("WITNESS", "witnessed"),
    ],
)
def test_each_mistake_in_power_fencing_is_caught(search, mistake, failure):
    result = search("power", *mistake.split(), cycles=False)
    assert result.failure == failure, result.output
