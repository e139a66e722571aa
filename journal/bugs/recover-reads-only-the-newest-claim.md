# `vm recover` missed a start since the backup

Independent tests of [an earlier fix](recover-takes-back-a-start-that-the-backup-has.md) found these two, and suspected [a third](reused-name-makes-recover-forget-a-stop.md).

**Cause.** The store that had the orders is lost. A host works them out from the guest's newest claim, and from how that process ended.

| Script | Why the obvious rule was wrong | Fix |
| --- | --- | --- |
| `failed-restart-makes-recover-forget-a-start` | To read back past failed starts would also boot a guest that was then stopped, since that stop changed no file | It reads back, and the owner writes a file for such a stop |
| `second-restore-leaves-a-started-guest-off` | A lineage that the backup does not know may be from before its stop | Not if the backup's own lineage had run the guest. Then every other is later, and the record now says so |

**What is left.** The stop does not wait for its file, so one that is given while the host or its storage is away leaves no trace, like any change since the backup. A guest stays off if the backup
was taken after a recovery and before any run, and it was started only after yet another restore. `baton vm start` boots it.

**Tests.** Those scripts, `GuestWhoseRestartFailed` and `RecoveredGuest.BootsUnless…`. The one of a stop that leaves no trace is expected to fail.
