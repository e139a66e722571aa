# The wait for new hosts ran out while the controller read the store

**How it showed.** After the restore of a large store, a name was given out as soon as the known hosts had reported. A host that had
joined since the backup ran a VM of that name, and had called throughout. Nothing had failed. A tester of restores found it.

**Cause.** The wait counted all the time in which the store answered. But a controller hangs up on every host until it has read the
store, and that takes about 10 s in the largest fleet. The wait for lost revocations used the same count.

**Fix.** The count begins once the store has been read.

**What is left.** Two shorter spells in which no host is admitted still count: up to 2.4 s in which a new controller waits for a dead
planner's term, and any time in which its mirror is far behind. Leaving out the first was tried. The wait then no longer ended within
one call, which two unit tests require.

**Test.** The script of this name.

**Cost.** In a store that was ever restored, new names and recoveries wait for nearly 8 s after a controller has read the store,
however long that took.
