# A guest never moves once its large base is touched

**Found by** an independent test of the records of bases, before they were released.

**How it showed.** After `chmod` of a running guest's base, every destination was killed for its silence.

**Cause.** A destination read a base whose stamp had changed before it answered its agent, and lost what it had read.

**Fix.** A destination compares only what it can without reading. The source reads the base before the attempt, and a boot before its guest runs.

**Test.** `guest-never-moves-once-a-large-base-is-touched`.
