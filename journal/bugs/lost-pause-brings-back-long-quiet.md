# After one lost pause, a long pause stopped other migrations again

**How it showed.** A path had lost a pause. A VM whose device took 10 s to stop then kept its hosts' links quiet all that time,
and an easy VM missed its deadline. A tester of the fixes to pauses found it.

**Cause.** [The fix for short queues](short-queues-lose-pauses.md) asked for quiet however much time the pause had to spare.

**Fix.** It asks only if under 500 ms are to spare. With more, a lost packet does no harm.

**Test.** The script of this name.
