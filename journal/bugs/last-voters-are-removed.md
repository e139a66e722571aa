# Both voters of a pair could be removed, and then no VM started

**How it showed.** Both hosts of a pair were replaced in turn, and removed once both were off. They stayed the only voters. A
tester of the fixes to the voters found it.

**Cause.** One of a pair never needed a fence, even if the other was down or removed.

**Fix.** It needs none only while the other is up.

**Test.** The script of this name.

**Cost.** To remove the only host of a fleet, or both of a pair while they are off, takes a fence.
