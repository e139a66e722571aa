# A rollback forgot a fence

Two hosts of three were fenced, and their VM resumed on the third. The store came back on a disk from before that, the
two hosts were repaired, and as a majority they had the VM started again.

A fence shrank the set of voters at once, so the one host that saw it was enough to move the VM.

A fenced host's VM now starts only once a majority of the voters have synced a position that includes its move, and a
fence takes no vote away. [restoring-the-store.md](../restoring-the-store.md#the-third-design-reports-and-voters) has
the rule and its model.

The reproduction `rollback-forgets-a-fence` shows it, and so do `AFencedHostsVmStartsOnlyOnceAMajorityHaveSyncedItsMove`
and `FencesTakeNoVoteAwayUntilAFencedHostIsRemoved`.

The start takes a few more writes and a sync. If most voters are lost at once, their VMs wait for an operator. The store
has a new record, and hosts a new message.
