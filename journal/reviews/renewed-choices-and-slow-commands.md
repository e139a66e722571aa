# Trying to break the renewal of an adoption, deletions after a restore, and the commands that look back

A tester who wrote neither read b7dba505 and f9f17c34, and ran the programs from before and after them.

**What broke**
- `renewal-revives-a-corrected-choice`, **worse than before**: a VM ran twice, in 3 runs of 3 (old programs 0 of 2, control 0 of 2). An operator adopts a paused copy by
  mistake, and then the running one while the voters are away; the store is rolled back to between the two. The bug that the renewal fixed takes far less, so keep it, and record this.
- `drain-trusts-a-removal-from-the-backup`, as before: `baton drain` still trusts the backup's fence if the host was also removed (2 of 2; control 0 of 2).

**What held** (once each, unless a count is given)
- A chosen copy whose host returned before the majority, across restarts of two controllers and the store, stayed paused, was safe from `vm end` and `vm recover`, and then ran with its write.
- A choice that was carried out, given up again in a handover, and brought back by an old disk did not run twice, with or without its host's position.
- No deletion hung: one that waits for its owner's copy was settled by each of `vm end`, `vm adopt` and a fence.
- Ten `vm end` and `vm adopt` side by side, four on a slow link, all passed. One that waited while its opposite was given failed, and a waiting `vm recover --all` started the rest (3 runs).
- A drain trusted a fence across a controller's start, not across a restore, and again after a new fence. A repeated create survived a join and a removal, and was refused for a single host.
- Each of the six new scripts showed its bug on the old programs. Each passed at least 4 times on the new, once or more with six clusters and eight busy loops on two cores.

**The replaced test was wrong, and its replacements are as strict, bar one gap.** `AnOperatorsChoiceOfAGivenUpCopyLapsesWithItsTimeline` only restarted a controller. It lost no write,
and demanded that an accepted adoption be forgotten, which is the bug itself. What it stood for is that an old store must not bring back a choice. The four new cases keep its assertion after
a restore, without a majority, and beside another copy, and add two refusals. The gap: none of them rolls the store back, and `generations.pml` now checks the old rule, so nothing tests the
argument for the renewal. The first find lies there. No case covers the conditions on unreported hosts or lists cut short. This is from reading; the 75 cases of `RestoreTest` pass, and I mutated no code.
`journal/restoring-the-store.md:75` still says that a choice lapses with its timeline.

**Runs that failed.** `slow-end-ends-the-last-copy` could not tell in 2 of 49 runs on the old programs, and 0 of 66 on the new: its second controller refused the connection. The one log shows a
signal to stop that the script does not send. 124 runs that logged the sender did not repeat it, so the cause is unknown. Process ids came round in about 35 s, and the rig signals stored ids
unchecked, so another script may have hit it. The script also gives a deletion 1.2 s (0.4 s at worst in these runs), and should have `TIMED = True`.

**Leads left**
- An adopted *paused* copy that is deleted, across a controller's start and before a majority returns, loses its record and stays listed as unrecorded. It does not run, but
  `deleted-vm-outlives-its-adoption.md` says that the VM would stay `DELETING`.
- `drain-trusts-a-fence-from-the-backup.py` passes on any exit but 0, even if no controller answers.
- Not tried: a renewal in a pair, or with revoked hosts; `vm recover --all` over several pages; `vm end` reporting "is ended" if a restore brings back its host's fence while it waits.
