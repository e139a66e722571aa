# A later erasure hid a bad one in an uncompared copy

**How it showed.** As in [an earlier bug](bad-copy-founds-with-no-witness.md), and a client also erased the very key that the bad
erasure named. The copy founded the store, and the key that was really erased was back. The author of that fix found it.

**Cause.** The joiner took the erasure for one that its own log had made, and so asked no other disk to bear it out.

**Fix.** It no longer guesses which erasures came in the snapshot. A witness must agree with it at a revision that has either all of its erasures,
or the writes of every entry before its log begins. For that, each disk says up to which committed entry its database is current: the one that it
claims, and those after it that would write nothing. Indexes are compared only within one founding. No disk is called damaged by this rule.

**Test.** The script of this name, `MemberRules.AWitnessMayLackAnErasure…` and `ReplayTest.ADatabaseIsCurrent…`.

**Cost.** Reports have a new field. A disk that lacks some write of the snapshot, or whose member lacks that field, is no witness if any
key has been erased since its revision. Before, it was one if the joiner's log named that key. The store then waits for an operator, if it has also
lost its power and its leader's disk while a member joined.
