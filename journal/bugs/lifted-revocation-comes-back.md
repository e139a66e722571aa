# A revocation that was repeated and lifted came back

**How it showed.** A host had brought a revocation back after a restore. An operator repeated it, and later lifted it. Another
host then brought it back again. A tester of that fix found it.

**Cause.** [The repeat](old-list-locks-the-operators-out.md) gave it a new time, and the lift marked only that.

**Fix.** The repeat marks the old time as lifted. To keep that time was tried first, and [had a bug](old-lift-undoes-a-new-revocation.md).

**Test.** The script of this name.
