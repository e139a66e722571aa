# A reused name asked for an old fence again

**How it showed.** Found by reading. A VM was deleted while its host was fenced, the host was replaced and restarted 16 times, and a new VM of that name waited for the fence.

**Cause.** A fence was copied to the shared storage only when a claim needed it, and a host's record keeps 16 runs.

**Fix.** A new agent asks at once about each earlier run that it could not take over, and takes those that are fenced off the storage's list.

**Test.** `ClaimantTest.TheMachineThatReplacesAFencedOne…`.
