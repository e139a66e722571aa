# Members that had been taken out joined again, and voted

**How it showed.** Two members of five were taken out of `--members`, and later booted with their old settings. They joined the store of three,
and confirmed a write with one of it. That one lost its disk, and the store was founded without the write. A tester of the store found it.

**Cause.** A joiner went by its own list alone, but a founder counts only the disks on its own.

**Fix.** A report has its member's list. One that no member with a leader lists stays out, and logs why.

**Test.** The script of this name, and `MemberRules.AMemberStaysOutOfAStoreThatDoesNotListIt`.

**Cost.** None. A returning member of an earlier version does not look, so the runbook still asks that it be kept off.
