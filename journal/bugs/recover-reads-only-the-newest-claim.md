# `vm recover` missed a start since the backup

Independent tests of [an earlier fix](recover-takes-back-a-start-that-the-backup-has.md) found these two, and suspected [a third](reused-name-makes-recover-forget-a-stop.md).

**Cause.** The store that had the orders is lost. A host works them out from the guest's newest claim, and from how that process ended.

| Script | Why the obvious rule was wrong | Fix |
| --- | --- | --- |
| `failed-restart-makes-recover-forget-a-start` | To read back past failed starts would also boot a guest that was then stopped, since that stop changed no file | It reads back, and the owner writes a file for such a stop |
| `second-restore-leaves-a-started-guest-off` | A lineage that the backup does not know may be from before its stop | Not if the backup's own lineage had run the guest. Then every other is later, and the record now says so |

A guest also stayed off if the backup was taken after a recovery and before any run, and it was started only after yet another restore. A claim now lists the lineages that its record descends from, which orders the two.

**Tests.** Those scripts, `GuestWhoseRestartFailed`, `RecoveredGuest.BootsUnless…` and `TwiceRestoredGuest`.

## A stop that no host has heard of

The owner wrote the file only if that same agent had seen the start fail. So a stop left no trace, however long ago, if it came while the agent was down, or after a fence. Now an agent looks once at
each stopped guest that it has, and writes the file if the newest claim does not say so. That costs a few reads for each such guest when an agent starts.

That left a stop after which no host reached the storage before the store was lost. The storage then has the same bytes as for a guest that nobody stopped, and the backup is the same too. We weighed two ways around:

| Way | Why not |
| --- | --- |
| Go by the backup whenever the newest claim is a failed start | It brings back `failed-restart-makes-recover-forget-a-start`, and does nothing for a guest whose host died |
| Call the guest stopped only once its file is written | A start often fails because of the storage, and a guest must be stopped before its disks can be changed. The operator could not repair it |

We had overlooked the controllers' own disks. [They now keep the stop](recover-boots-a-guest-whose-stop-no-host-noted.md).
