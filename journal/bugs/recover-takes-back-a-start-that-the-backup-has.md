# `vm recover` takes back a start that the backup has

**How it shows.** A stopped guest is started while its host is off, and the store is backed up and restored. After `vm recover` it is stopped, and needs another start.
Found by an independent test of the fix for [guests that boot again](switched-off-guest-boots-again.md), which causes it.

**Cause.** A recovery gives the record a new lineage, so its epochs cannot be compared with that of the stop on the storage. It takes every such stop for a later one.

**Open.** To boot whenever the backup has a waiting start would boot a guest that was started and stopped since, which is worse. The record has to keep the backup's lineage and first epoch, for the host to compare.

**Test.** The script of this name, which is expected to fail.
