# An idle real guest seemed to make no progress under a cap

**How it showed.** At 12 Mbit/s, what was left of an idle guest grew to more than its memory, and its migration said that it was starved and would miss a deadline that it then met. Found by an independent test of the core.

**Cause.** QEMU counts dirty pages only as a pass begins. Baton assumes that a guest has written at least 2 MiB for each second since, so that one which was parked for long gets another round. That outran a slower link.

**Fix.** That guess counts at most 8 s of the time for which a pass was being read. A rate that was measured counts in full, as before.

**Cost.** A guest that wakes late in a pass of over 8 s is a little likelier to have a pause undone.

**Test.** `DirtyEstimate.FallsThroughASlowPassOfAnIdleGuestAndGrowsOnceItIsParked`.
