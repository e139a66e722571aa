# The tests that have changed since 0.4.0

An independent review compared the tests of f9bfd8f4 with those of 7f6ed569. It read the changes and listed the tests of both commits. It ran none.

No test's limit, workload or seed was loosened. Two things had to be put right, and both were, as it advised.

## What had to be changed

1. **An expected failure was made to pass by changing its input.** `GuestWhoseRestartFailed.StaysOffIfItWasStoppedWhileItsHostCouldNotWrite` now hands the host a stop that a controller has kept.
   That is a fair test of the fix. But the old input still boots the guest, as happens if the controllers' disks are lost with the store. The runbook admits that, and no test or known issue does.
   Keep the new test. Add the old one again under another name, with plain `is_recovered()` and its `EXPECT_NONFATAL_FAILURE`, and name it in the known issues.
2. **A promise was reworded in the list that must not change.** P20 in `tools/promise_check/promises.md` has lost "never times out". That page says that an entry stays as it is, whatever the documents come to say.
   Put the words back. Say in P20's row of the README beside it that a real guest's source now takes the claim back after 6 s, on purpose. That row says only "Held".

## The two commands

- **Nothing was dropped.** Every stage is in one of the two commands. Of the 3,087 Python tests of 0.4.0, five have gained a parameter for the release, one was renamed and one moved. The others have their names, and all have their marks, but for two expected failures that now must pass. No C++ test is gone.
- **CI keeps** lint, clang-tidy on new code, the releases, `unit` and `system`. Its nine timed tests are the short audit, both tables of faults, two tests of real guests under kills and faults, and four mutants of the runner's checker.
- A timed test still has eight cores and the disk, and a fuzzer 15 s.

## The 67 scripts

All are in `tests/reproductions`. Each was compared with its original, and so was what it takes from the rigs. Triggers and verdicts are the same.

- Two use the common `finish`, which has the same exit statuses. Four name 0.3.0 by its commit. Four are marked to run alone, in the large command.
- `old-planner-gives-a-new-guest-to-an-old-host` waits for a version other than 0.2.0, which is what 0.3.0's agent reports. That is its setup, and not its verdict.
- `backup-freezes-a-large-store` and `capped-guest-waits-for-a-turn-that-nobody-has` are marked `race`, so neither fails if its bug does not show.

## The other changed tests

| Test | Why it changed | As strict? |
| --- | --- | --- |
| `test_cordon_without_a_controller.py` | It was wrong: the source's log can lag behind the landing. It now asks the guest, and silence counts against Baton | Stricter: it must pass |
| Seven tests of cordons, drains, labels and cancels in `tests/control` | Such an order is now pending | Yes. They demand that answer, and check the rest as before |
| `held_in_handover` | A stopped agent cannot confirm a cancel, so it waits for the audit trail, which has no refused calls | Yes |
| `ClientTest.AfterAnAnswerWithNoToken…` | The token is now kept | Yes. The read must still allow no age |
| `Bounds.WhatIsStored…` | It counts a host's spec by its new bound, which the controller enforces and a new test checks | Yes. The limits are the same |
| `Generations`, three tests | A restore brings back no last resort that a host cannot confirm, and records have new fields | Yes |
| `MountRules` | `softreval` is refused | Yes, with a test of the refusal |
| `test_package.py` | There are no conffiles | Yes. `test_settings_files.py` checks with dpkg that settings survive |
| `test_copied_storage.py` | The bug is fixed for a copy | Stricter. The snapshot that is left has a strict expected failure |
| `test_console.py` | A restart is no longer tried twice | Stricter |
| `test_disk_faults.py` | Only an overrun counts as its expected failure | Stricter. It is still 3 s |
| `test_two_storages.py` | One more assertion | Stricter |
| The upgrades, and `test_old_stores.py` | They cover 0.4.0 too. Only its archive is given a storage's id | Yes |
| `RealGuest.AWriteThatTheEmulatorMissedReaches…` | Only its comment | Yes |
| The check of the known issues | It moved, and covers every expected failure | Stricter |
| The simulator's power grid | Two new faults, both off by default | Yes |

No workload file, mutant or existing model has changed.

Emulated vCPUs now take turns on one thread. The tests with two vCPUs are unchanged, but their vCPUs no longer write at the same instant. That now happens only under KVM.

## The recorder

Its rules were only skimmed, and agree with [their own review](the-recorders-rules.md). Several excuse more than they did in 0.4.0, and by that page no cluster has run with them.
One exemption is not on that page: `late_requests_are_refused` accepts a late pause or resume of a drain if the drain may have been in that state already, with no restore.

## Changed after this review

A second independent review read these, and accepted each.

| Test | Why it changed | As strict? |
| --- | --- | --- |
| `raised-reserve-refuses-a-rollouts-command` | `rollout done` no longer ends a halt, so it resumes the rollout before its trigger | Yes |
| `test_sending_less.py` | It took a report of progress for the source's tally | Yes. A report from within the pause still passes for it, and lacks the last bytes |
| `faithful-copy-is-refused-before-a-base-has-its-digest` | It looked for a message that has changed | Stricter |
| `test_a_repeat_advises_removing_nothing…` | It compared the storage's mark, which a running guest raises | Yes, for every other file |

After both, `test_console.py` met its refusal of `vm restart` again. It repeats the command as in 0.4.0, and then ends as an expected failure. Nobody independent has read that.
