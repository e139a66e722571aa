# A drain ended incomplete although every VM had left

**How it showed.** One of its hosts was undrained while that host's VM was past the grant. The VM moved, and still counted as
left behind. A tester of the clients found it.

**Cause.** An undrained host's counts were frozen at that moment.

**Fix.** The drain notes the migrations that were running then, and counts each that completes before it ends.

**Test.** The script of this name.

**Cost.** A new field in the drain's record.
