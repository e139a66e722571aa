# An independent review of the fixes for etags, the command line, watches, drains and deletions

It covers ab84acf..391cab8. Each name below is a script, which showed its bug in three runs of three, and not with `--control`.

## What broke

- A `vm delete` that loses 2 s at a frozen controller ends a VM that was created meanwhile. Its read does not say how long it
  has waited: `slow-delete-ends-a-later-vm`.
- `waited_ms` leaves out the time for which the read itself is held up. So an undrain that is given to a frozen controller
  still lifts a newer cordon: `stalled-read-undoes-a-newer-change`.
- A waiting `migration cancel VM` cancels the migration of a later drain: `waiting-cancel-stops-a-later-drain`.
- After a restore, a VM is still reported deleted while it runs, if its host is fenced in the backup:
  `deleted-vm-runs-on-a-host-that-was-fenced`.
- A watch of a host still misses an ending, if the migration changes its source, or if the stream is opened again:
  `watch-of-a-source-misses-an-ending`, `watch-misses-an-ending-after-a-restart`.
- The new advice says "This command sent no change" of a `cluster create`, or a `vm write` with a key, that was carried out:
  `change-is-said-not-to-be-sent`.

## What held

On real processes:

- **Ordinary work.** Two operators gave 1,302 commands, one after another, to three controllers in a random order.
  There were 25 faults: one controller killed or frozen, all three killed, the store restarted. No command was refused for its
  etag. Eight failed: five settings for a migration that had finished, and a deletion while no controller ran, with the two
  commands that relied on it. Two runs of `check-promises`, of 45 s with faults and 90 s with only a wrong store, broke no rule.
- **Etags and keys.** An empty etag, a VM's and a host's are refused for a cordon. `migrate` and `vm delete` that are repeated with
  their keys alone give their first answers. The advice of `vm recover --all` is refused after a restore.
- **Numbers.** Leading zeros in `--count`, `--limit` and a size; signs, an empty text, hexadecimal, and numbers over 32 and 64 bits.
- **Several VMs.** A mistyped name ends none. A partial creation exits with 1, and counts rightly. 80 VMs of 58 KB are created by
  one command, and listed. (`vm delete a a` says that it deleted two.)
- **Cancels.** An undrain, in place of the drain's cancel, stops the migration while the planner is frozen.
- **Caps.** With either of two controllers frozen for 21 s, a drain sent at most 19.5 Mbit/s under a cap of 20.
- **Throttling.** The VM moved at its first attempt with the store or the controller down for 10 s, from four moments.

These were only read, and nothing was found: turns; the two fixes for queued migrations; legacy regrowth; labels; another
caller's key; damaged answers; the lock of `up`; old backups and old records; a drain's removed and fenced hosts.

These were read, look doubtful, and were not run:

- The unrecorded copies of a list now stop at 1 MiB, with no token and no word.
- A planner that loses its term before its mirror shows its write forgets `ending_`, so nobody counts that ending.
- `vm recover` of over 25 names, with a mistyped one in a later call, exits with 3 and does not say that it recovered some.
- With a wrong wall clock, a waiting command can still undo a newer one, as the fix's own file says.

## Tests that were changed

Two have become weaker, and one can fail for a wrong reason.

- **`tools/promise_check`.** A wrong store gives no etag, so the operator now seldom sends it a change. With the same seed and four
  wrong stores each, `a_wrong_store_takes_no_change` had 87 cases before and 16 after; of changes first sent to the wrong store, 82
  and 8. The operator should quote the last etag that it read when it can get none. Its other changes are as strict, and
  `may_have_acted` rightly looks only at deletions, now that a migration quotes the same etag.
- **`late-change-undoes-a-newer-one.py`.** After the detour's refusal, `vm create` now calls `CreateVm` to count what was made. That
  replaces the request that was kept, so a late `CreateVms` is no longer tried. The detour should keep the first. The other seven
  cases are as they were.
- **`second-restore-raises-no-alert.py`.** It takes a gauge that is absent for the bug, so with the earlier programs and the present
  alerts its control fails too. That errs on the safe side, but it should assert that the gauge is there. With the earlier programs
  and the earlier alerts it shows the bug (4, then 4), and its control passes.

The others are as strict.

- `waiting-command-undoes-a-newer-one` (all three cases), `repeated-recover-all-outlives-a-restore`,
  `deleted-vm-runs-on-after-a-restore` and `over-limit-message-ends-the-stream` show their bugs with the earlier programs, and pass
  with the present ones. The last does not check that a good report beside a bad one is kept.
- `test_usage.py` demanded advice that was unsafe. Its two tests cover both cases.
- `test_a_host_that_was_taken_over.py` now also checks that nothing was stored.
- In `tests/control`, etags are read before each race begins, so the races are timed as they were, and no assertion was dropped.
  `Rig::call` now adds a fresh etag to nearly every change, and `NoChangeIsMadeWithoutAnEtag` goes round it.
- The clients of the simulator, the audit, the runner and `tests/support` read an etag once, and keep it for every repeat. No check
  changed. Their changes now wait for a read, so fewer are first sent during an outage. These, and the tests of the last three
  points, were read and not run.

## Since

All seven are fixed, each with its file in [bugs](../bugs), and the three tests are mended as advised. `vm recover` now says what it has
recovered before a name that it does not find. The other three doubts have not been run.
