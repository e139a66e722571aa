# Open: a later erasure hides a bad one in an uncompared copy

**How it shows.** As in [the bug that was fixed](bad-copy-founds-with-no-witness.md), and a client also erases the very key that the bad
erasure names. The copy founds the store, and the key that was really erased is back. The author of that fix found it.

**Cause.** The joiner takes the erasure for one that its own log made, and so asks no other disk to bear it out.

**What was tried.** That fix. The rest was thought through, and not run. The joiner's disk is the same as if the snapshot had come one revision
earlier and nothing had gone bad, so no check of it alone can tell. To ask a witness for every erasure would stop most busy stores that lose their
power and their leader's disk while a member joins, since the databases then lag by different amounts. The third member's log does have the true
erasure. It could apply its committed entries in memory before it compares, but a mistake in that would call sound disks damaged. That is left to try.

**Test.** The script of this name, which is expected to fail.
