# A VM whose erasure had stopped half way started from an old state

**How it showed.** In the simulator's seed 741200480, at be5ac8d8, a VM was being deleted when the store was rolled back. It later started with 29 of the 35 inputs that it had confirmed.

**Cause.** Its host erased the newest files first, and did not finish. A recovery looks for the mark of a deletion only if it finds no state at all.

**Fix.** The host reads all the claims first, and erases the oldest first. To read the mark before every recovery would also do, but would cost each a call, and the mark would have to say which claims it covers.

**Test.** `EraserTest.TheNewestWritesGoLast`. The seed passes too.
