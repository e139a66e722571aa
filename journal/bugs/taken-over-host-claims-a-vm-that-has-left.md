# A host that was taken over claims a VM that has left it (open)

After a restore, the host that the backup names lists a blank copy of a VM that has since moved. The record follows it, and the real
copy is left unrecorded. If an operator then moves the VM or fences the liar, the blank one is started beside it.

The owner's word is taken at once, so that a VM whose own host and store are well need not wait for other hosts.
[The fix for other liars](taken-over-host-has-a-vm-started-twice.md) does not cover that host.

No fix has been tried yet. When a later copy of the same lineage is listed, the record could be put in doubt again, for an operator to choose.

The reproduction of this name shows it, and is expected to fail.
