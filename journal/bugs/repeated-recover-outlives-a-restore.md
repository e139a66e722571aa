# A repeated `vm recover` was taken after another restore

An operator truthfully said that a VM ran nowhere. The command retried while its link was down; meanwhile the VM was
recovered and moved, and another backup was restored. The word was then taken, and the VM ran twice.

A controller dated the word by its arrival, which does nothing for a second try.

`RecoverVms`, `AdoptVm` and `EndUnrecordedVm` now quote an etag: the timeline, and the record's revision or the copy's
lineage, epoch and state. The generation would not do, since it misses a rollback that no host has shown yet. The etag
is no part of the idempotency check, so a command that is repeated with its key still gets the first answer. The keys of
`vm recover` now derive from the VMs' names, since `--all` finds fewer VMs when it is repeated.

The script of this name now holds up both a read and a write. See also `RestoreTest.AnOperatorsWord...`. The simulator's
operator repeats these calls, and its word is no longer checked again as they arrive.

The etag is required. A word is refused if a controller starts between the read and the write. Without `--etag`, the
commands exit with 5 if no controller answers at the first try.
