# A revocation that was repeated and lifted came back

**How it showed.** A host had brought a revocation back after a restore. An operator repeated it, and later lifted it. Another
host then brought it back again. A tester of that fix found it.

**Cause.** [The repeat](old-list-locks-the-operators-out.md) gave it a new time, and the lift marked only that.

**Fix.** The repeat keeps the time.

**Test.** The script of this name.
