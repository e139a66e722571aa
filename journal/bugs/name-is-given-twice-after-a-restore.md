# A name was given twice after a restore

Two VMs were created after the backup. The host of one had yet to attach, and that of the other had listed it and gone
down. Both names were given out again, and two VMs of each then ran.

A creation looked only at the lists of hosts that were up.

It is now refused while a host has neither reported nor been fenced. A stored list counts while its host is away, until
that is fenced or revoked.

The reproduction `name-is-given-twice-after-a-restore` shows it, and so does
`AListHoldsUpRecoveryAndCreationUntilItsHostIsShutOut`.

After a restore, one host that is away stops all creation. `--name-is-new` is an operator's word that overrides that.
