# A name is given twice after a rollback (open)

The store comes back on an old disk, and the hosts that could show this are away. The name of a VM that the store has lost is given
to a new one, and two VMs of that name run. Neither is ended when the hosts return. A review found it.

A VM that is down waits for a majority of the voters, but a creation does not.

No fix has been tried yet. A creation should wait for that majority too, unless it has `--name-is-new`. That leaves the case of
[most-voters-miss-a-migration](most-voters-miss-a-migration.md), since the voters need not have heard of the first VM either.

The reproduction of this name shows it, and is expected to fail.
