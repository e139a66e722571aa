# At the quota, a restarted controller answers no read

This is still open. While the store is full, a controller that starts, or whose connection to the store breaks, says that
it is unavailable until there is room. One that stays connected answers reads.

It must begin a timeline before it trusts the store, and have a new reading of the cluster's clock. Both are writes.

It could answer from the records without either. But it could not record a rollback that a host showed it, nor that a host
had gone, so it might give wrong answers for as long as the store stayed full. That has not been built.

The reproduction of this name shows it, and is expected to fail.
