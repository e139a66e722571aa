# A pause that needed nine tenths of an uplink waited for its whole rack

**How it showed.** The simulator's test of that case passed on its one seed, and failed on each of five sets of four.

**Cause.** The holder of a bandwidth reservation measures its rate with padding, and the padding's own queue made the pause look too long.

**Fix.** Once it has measured, it leaves the link idle if only that queue is in the way.

**Test.** `SharedNetwork.SoDoesOneThatNeedsNineTenths`, now on four seeds. It fails without the fix.
