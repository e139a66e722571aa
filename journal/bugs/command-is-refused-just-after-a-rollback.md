# A command was refused just after a rollback

**How it showed.** A store came up on an old disk, and a VM was listed as missing. `vm recover`, given at once, was refused: the VM "may have
changed". Nothing had. CI found it, in `test_the_right_journal_is_kept_when_the_vm_was_recovered_from_the_old_disk`. That test then failed in
3 runs of 48.

**Cause.** A command that may have begun before the present generation [is refused](waiting-command-outlives-a-restore.md). That was judged by the
cluster's clock, which stands still while the controllers start again, and resumes from its last stored reading. So for a moment no time seemed to have passed.
`baton cluster restore` also noted the time on the machine's monotonic clock, but a controller that found a rollback did not.

**Fix.** It does so now. The same test, unchanged, then passed 160 times of 160.

**Test.** `LostStoreTest.ARollbackRefusesACommandThatWaitedThroughItButNotOneThatWasGivenAfterwards`.

**Cost.** None. A controller on another machine cannot read that clock, and can still refuse a command in its first moments after a rollback. A repeat works.
