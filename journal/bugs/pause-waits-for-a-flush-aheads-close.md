# A pause waited for a flush ahead's open and close

This is how it stood at 0.3.0. [Making QEMU's syncs for it](../syncing-disks.md) has ended what was open, and its tests pass.

**How it showed.** Storage took 120 ms for each open, sync and close, and the guest synced a write every 2 s. Of 25 migrations, 9 failed with `pause_budget` after their pauses were undone.
Found by an independent test of real guests.

**Cause.** A regression of [passing flush errors on](pause-swallows-a-write-error.md). A handover waits for a flush ahead that is under way, but only its sync was in the prediction.

**Fix.** While one is under way, the prediction is at least what the last took from open to close. If that does not fit, the pause begins between two flushes.
In the same case none of 27 migrations failed. Predicting only the time that the flush had left was tried first, and 6 of 11 migrations then had a pause undone.

**What remains.** A flush can begin between the last prediction and the pause, which may then be undone. That is the likely cause in 3 of those 27, which completed at a later attempt.
Before the regression, none of 15 had a pause undone.

**Test.** `FlushTimes.APauseIsExpectedToWaitForTheCloseOfTheFlushUnderWay`.
