# A sparse VM overran its own pause

**How it showed.** On a busy machine, `sparse-vm-stretches-others-pauses` failed now and then. It was the large VM's own pause
that lasted 0.6 or 0.7 s, and was then undone. A run of the tests found it.

**Cause.** The simulated guest makes its last writes just after it has stopped. A write to untouched memory allocated 8 MiB of
huge pages, for which the kernel may first have to compact. The watchdog is on the same thread.

**Fix.** Writes in a pause allocate only their own pages. A first try, which made the writes that were due just before the stop,
did not help.

**Test.** `Region.AHurriedWriteAllocatesLittleMoreThanItsPage`, and that script, which shows it only on a busy machine. In four
runs at once, the large VM's longest pause was 173 to 609 ms before the fix, and 34 to 79 ms after it.
