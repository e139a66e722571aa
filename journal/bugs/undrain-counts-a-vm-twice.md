# An undrain had a drain count one VM twice

**How it showed.** A VM landed on another of the drain's hosts, which was then undrained. The drain ended with "1 of 2 moved". A
tester of [the fix before](drain-counts-a-vm-twice.md) found it.

**Cause.** The VM went into the counts of the undrained host. Its migration then no longer ended on one of the drain's hosts, and
counted too.

**Fix.** The drain's record notes such migrations when a host is undrained, and they are skipped.

**Test.** The script of this name.

**Cost.** The record has a new field, which earlier controllers ignore.
