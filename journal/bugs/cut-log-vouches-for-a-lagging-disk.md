# A log with a bad bit vouched for a disk that lagged

**How it showed.** Two members of three confirmed a write. One then lost its disk, and the other had a bad bit early in its log. The store
started from the third, without the write and with no operator's word. A tester of the store found it.

**Cause.** A damaged member vouches for a log that is as long as its own, and its own seemed to end at the bad bit.

**Fix.** A log that [has gone bad](store-of-one-cuts-its-log.md), or that its database is ahead of, vouches for nobody. When its member joins,
the disk counts as one that was empty until it has caught up.

**Test.** The script of this name, and `MemberRules.ALogThatMayHaveLostItsEndVouchesForNobody`.

**Cost.** A store of three with one such disk and one empty disk waits for `--accept-data-loss`.
