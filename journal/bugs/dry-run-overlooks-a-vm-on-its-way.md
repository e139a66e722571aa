# A dry run overlooked a VM that was on its way to its hosts

**How it showed.** The VM was migrating between two hosts that were both to be drained, and no other had room. The dry run
exited with 0. A tester of the clients found it.

**Cause.** It left out every VM that had an attempt.

**Fix.** A VM counts on the host that it is bound for. One that comes from outside the drain leaves a free slot behind.

**Test.** The script of this name.
