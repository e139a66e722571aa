# A guest that obeyed a drain's shutdown late stayed off

**How it showed.** A review of the known issues found that half of [one](ignored-shutdown-is-never-forgotten.md) could be fixed. A guest that obeyed within 30 minutes stayed off if its host reported that only afterwards, or if `--keep-finished-s` was shorter.

**Cause.** The controller went by the time of the report, and by a migration that it might have erased.

**Fix.** The process knows when it last pressed the button and when the guest went off, by one clock. It says whether that was within 30 minutes, and the end file keeps that for any other host. And the migration is kept for as long as its order counts.
Sending the time of the power-off would have needed clocks that agree, since the cluster's stands still while no controller runs.

**Test.** `GuestThatObeyedItsButton`, `LastResortTest.AGuestThatObeyedInTime…` and `LastResortWithShortMemoryTest`.

**What is left.** For a guest that has moved since the press, or whose process is of 7f6ed569, the time of the report still decides.
