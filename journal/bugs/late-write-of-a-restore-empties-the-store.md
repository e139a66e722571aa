# A late request of a finished restore erased the store

The connection of `baton cluster restore` stalled. The command sent its request again on a new one, and finished. When the
stalled copy arrived later, every record and journal was erased, those confirmed since the restore too.

That request clears the store, and it had no condition. The restore's other writes were already conditional on its marker,
and `cluster create`, like a new store's first write, on there being no cluster. The command line makes no other write.

The erasure now names the revisions of the cluster's record and of the marker as they were read, and requires that no VM,
cordon, drain, receipt, revocation or cap has been written since. Once it has been done, the store always has the marker or
a later record, so it cannot be done twice. If the store did change, the command reads it again and decides anew. It also
recognises its own erasure and its own last write when only their answers were lost, which it used to report as a failure.

`tests/store/late_restore_test.cc` holds each request in turn, loses each answer in turn, and delivers them all again afterwards.
It also creates a VM between the check and the erasure.

Cost: a restore gives up if the store changes under it ten times in a row.
