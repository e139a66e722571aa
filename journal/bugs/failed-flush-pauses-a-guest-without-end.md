# A disk that could not be flushed had its guest paused again and again

**How it showed.** Each attempt failed in its pause and was retried until the deadline. An independent test of the operator's tasks found
it.

**Cause.** The limit of eight undone pauses was checked only for those that the watchdog or the gate undid.

**Fix.** Every attempt that ends in its pause checks it, except for a legacy peer's regrowth, which is retried for half the deadline.

**Test.** The script of this name.
