# A copy dropped out of a list that grew, and its VM ran twice

**How it showed.** After a restore, a host's list fitted because some copies were frozen, and so had no spec. They thawed, and
`db` fell off the list's end. `baton vm recover db` was accepted. A review of [the earlier
fix](unlisted-copy-gives-its-name-twice.md) found it.

**Cause.** A list counted as cut short only if the first report was.

**Fix.** It also does if a copy of the first report is left out later.

**Test.** The script of this name.

**Cost.** A host that is taken over can hold up new names and recoveries until it is fenced, if a copy of its first report is
still listed.
