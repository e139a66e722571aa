"""Tells each rule of data_rules.py a lie, which it must notice: python3 -m recorder.data_doctor OUT"""
import json
import re
import sys

from . import data_rules, rules  # noqa: F401

LIES = {  # The rule; the lines of the record to change; what to replace in them; and with what.
    "all_that_was_declared_is_loaded": ('"what": "loaded"', r'"generation": \d+', '"generation": -1'),
    "what_runs_is_what_stopped": ('"from": "migration"', '"digest": "', '"digest": "0'),
    "a_run_begins_after_the_last_has_ended": ('"what": "stop"', '"what": "stop"', '"what": "none"'),
    "digests_are_the_references": ('"from": "migration"', '"digest": "', '"digest": "0'),
    "every_pause_fits": ('"from": "migration"', '"t_all": ', '"t_all": 1'),
    "a_guest_loses_only_its_allowance": ('"listing"', '"sent_bytes"', '"guest_lost_us"'),
    "legacy_hosts_are_never_paired_for_regrowth": ('"what": "attempt"', r'"peer": "host-\d', '"peer": "host-6'),
    "sound_hosts_accuse_nobody": ('"what": "gave_up"', "gave_up", "claim_refused"),
    "logs_are_json": ('"ev": "log"', r'"lines": \[', '"lines": ["oops", '),
    "real_disks_are_linearizable": ('"ev": "real"', r'"ok \d+7"', '"ok 0"'),
    "real_guests_find_their_state_whole": ('"ev": "real"', '"ok 0 0 0"', '"ok 1 0 0"'),
    "qemu_dies_only_if_it_is_killed": ('"ev": "log"', "SIGSEGV|SIGKILL", "SIGABRT"),
    "real_guests_reboot_only_for_cause": ('"ev": "call"', '"method": "StopVm"', '"method": "None"'),
    "connections_outlast_moves": ('"ev": "real"', '"request": "audit"', '"error": "Reset", "request": "audit"'),
    "stopped_means_stopped": ('"ev": "call"', '"method": "StartVm"', '"method": "None"'),
    "outcomes_match_the_runs": ('"listing"', "RELOCATED|FAILED", "COMPLETED"),
    "running_means_a_process": ('"ev": "born"', '"vm": "', '"vm": "other-'),
    "stalls_and_hangs_are_true": ("deadline_ms", '"deadline_ms": ', '"deadline_ms": 99'),
}
events = rules.load(sys.argv[1])
lines, before = [json.dumps(event) for event in events], rules.judge(events, LIES)
for name, (where, old, new) in LIES.items():
    lied = [json.loads(re.sub(old, new, line)) if where in line else event for line, event in zip(lines, events)]
    noticed = set(rules.judge(lied, [name])[name]["broken"]) - set(before[name]["broken"])
    print("noticed" if noticed else "MISSED ", name)
