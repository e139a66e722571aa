# An index that was too low undid a conditional write

**How it showed.** A plain write was applied again under a new revision, so the conditional write after it failed. A tester of
the store's later fixes found it.

**Cause.** [The first fix for repeats](repeated-write-passes-for-damage.md) took a write of the same value for harmless.

**Fix.** Only entries that would write nothing are harmless.

**Test.** The script of this name.
