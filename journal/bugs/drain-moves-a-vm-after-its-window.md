# A drain moved a VM after its window had closed

**How it showed.** The VM waited behind `--parallel` while its window was open, and was moved 10 s after that had closed. Found by an independent test of the operator's tools.

**Cause.** The window was looked at only as the VM joined its host's queue.

**Fix.** It is looked at again as the migration is made.

**Test.** The script of this name.
