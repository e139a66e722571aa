# A drain forgot its restarts and long pauses

**Found by** an independent test that recorded calls under load and faults.

**How it showed.** Both counts fell to 0 when the host was undrained, and left out a move that ended after a cancel.

**Cause.** A drain counts its present hosts afresh at each read. What it stored for the others had only the VMs moved.

**Fix.** It stores both counts with an undrain, and counts them wherever it counts a late move.

**Tests.** `LastResortTest.ADrainStillCountsTheRestarts…` and the one after it, and `drain-forgets-the-restarts-of-an-undrained-host`.
