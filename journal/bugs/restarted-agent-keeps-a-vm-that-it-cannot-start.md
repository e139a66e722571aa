# A restarted agent kept a new VM that it could not start

**How it showed.** It was found by reading. A host without its storage gives a new VM back after 20 s. If its agent restarted meanwhile, the
VM stayed down until that mount was mended.

**Cause.** The agent took an epoch first. That it had started no process under it was then only in its memory.

**Fix.** It takes the epoch only once the storage has answered, or in order to give the VM back. Until then the record says that nothing has
run there.

**Test.** `ClaimedHandover.ANewVmTakesNoEpochWhileTheStorageHangsSoAnyAgentCanGiveItBack`.

**Cost.** One more read of the claim, and one of each end that it names, before a VM starts on a new host.
