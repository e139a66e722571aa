# A third host stopped a pair of which one was down

**How it showed.** With two hosts of three up, no new VM started and none moved. A tester of that fix found it.

**Cause.** [The rule for a pair](most-voters-miss-a-migration.md) was dropped once new voters had been named, and those can take
over only when both of the pair have synced. Nor did it cover a destination that is not a voter.

**Fix.** The rule holds for as long as the pair are the voters. One of them and the destination must sync. After a rollback
either both of the pair attend, and one shows it, or every host is heard, and the destination does. New voters still need both.

**Test.** The script of this name.
