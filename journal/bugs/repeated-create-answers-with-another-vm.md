# A repeated `CreateVm` answered with another VM

**How it showed.** The VM had been deleted and its name given out again. The repeat returned the new one with its etag, so a
script that deleted what it had made ended somebody else's VM. A tester of the clients found it.

**Cause.** The receipt had only the name. `baton vm create` also waited by name.

**Fix.** Receipts have the ids of their VMs, for creations, deletions, adoptions and recoveries. `baton vm create` waits by
repeating its call, with an etag that can create nothing.

**Test.** The script of this name.

**Cost.** A new field in the receipt.
