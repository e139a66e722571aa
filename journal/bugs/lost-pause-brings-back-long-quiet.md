# After one lost pause, a long pause stopped other migrations again

**How it showed.** A path had lost a pause. A VM whose device took 10 s to stop then kept its hosts' links quiet all that time,
and an easy VM missed its deadline. A tester of the fixes to pauses found it.

**Cause.** [The fix for short queues](short-queues-lose-pauses.md) asked for quiet however long the pause would be.

**Fix.** It asks only if the pause should last under 500 ms, or has under that to spare. At first it went by the time to spare
alone, and another tester showed that pauses with a budget of 700 ms were then lost again.

**Test.** The script of this name, and `short-queues-lose-longer-pauses`.
