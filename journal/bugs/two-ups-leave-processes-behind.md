# Two `baton up` at once left processes that `baton down` did not end

**How it showed.** Both exited with 0. `baton down` then said that it had stopped every process, while the store ran on. A
tester of the clients found it.

**Cause.** Each read and rewrote the list of processes, so one's were lost.

**Fix.** `up` and `down` hold a lock on the directory.

**Test.** The script of this name.

**Cost.** A `down` waits for an `up` that is under way, which takes at most 90 s.
